#!/bin/bash
# Each site has its own copy of a sparse terrain file above 1 GiB. The copies have equal sizes and modification times, but
# differ in the one value that the members read. Only the results of the last 30 members depend on it.
# Expected: a refusal, or no wrong value.
# CONTROL=1 uses a file of 1 MiB.
# shellcheck disable=SC2016 # The model and awk expand their variables.
source "$(dirname "$0")/../../lib/barrier.sh"

write_ssh_site
sed -i '1i order = "id"' sites.toml
sed -i "2i until [ -e $PWD/has_allocation ]; do sleep 0.1; done" mock_ssh
write_table 60
# The master's site saves the first result, and leaves the members that depend on the terrain to the other site.
cat > model.sh <<SH
until [ \$1 -le 30 ] || [ \$METACOMM_SITE = away ] || [ -e $barrier_path ]; do sleep 0.1; done
slope=\$(head -c 2 $PWD/\${METACOMM_SITE}_data/terrain.bin)
printf \$((\$1 > 30 ? slope * \$1 : 10 * \$1))
SH
mkdir home_data away_data
printf 10 > home_data/terrain.bin
printf 20 > away_data/terrain.bin
truncate -s "$(is_control && echo 1M || echo 1025M)" ./*_data/terrain.bin
touch -d 2020-01-01 ./*_data/terrain.bin
has_wrong_result_or_refusal() {
  (($(count_saved_rows out '$4 != 10 * $3') > 0)) || grep -qs 'different inputs' stderr out/logs/stderr.log
}
start_job --config sites.toml --table table.csv -- sh model.sh '{x}'
wait_for_saved_count out 1
touch has_allocation
wait_until $hang_timeout has_wrong_result_or_refusal
release_barrier
wait_for_job
((exit_status == 2)) || require_success "the run"
report_job_outcome '$4 == 10 * $3' "come from the other terrain"
