#!/bin/bash
# Each site has its own copy of a sparse terrain file above 1 GiB. The copies have equal sizes and modification times, but
# differ in the one value that the members read. Only the results of the last 30 members depend on it.
# Expected: a refusal, or no wrong value.
# CONTROL=1 uses a file of 1 MiB.
# Expected failure: open
# shellcheck disable=SC2016 # The model and awk expand their variables.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model "slope=\$(head -c 2 $PWD/\${METACOMM_SITE}_data/terrain.bin)"'; printf $(($1 > 30 ? slope * $1 : 10 * $1))'
mkdir home_data away_data
printf 10 > home_data/terrain.bin
printf 20 > away_data/terrain.bin
truncate -s "$(is_control && echo 1M || echo 1025M)" ./*_data/terrain.bin
touch -d 2020-01-01 ./*_data/terrain.bin
run_two_site_job -- sh model.sh '{x}'
((exit_status != 1)) || require_success "the run"
report_job_outcome '$4 == 10 * $3' "come from the other terrain"
