#!/bin/bash
# Each site has a sparse terrain file above 1 GiB in its working directory. The copies have equal sizes and modification
# times, but differ in their last byte.
# Expected: a refusal that names the file, before the second site saves a result.
# CONTROL=1 has equal copies, and expects status 0 with results of both sites.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model "[ \$METACOMM_SITE = home ] || cd $PWD/away_project; [ \$METACOMM_SITE = away ] || cd $PWD
tail -c 1 terrain.bin"
truncate -s 1025M terrain.bin away_project/terrain.bin
printf 1 >> terrain.bin
printf %s "$(is_control && echo 1 || echo 2)" >> away_project/terrain.bin
touch -d 2020-01-01 terrain.bin away_project/terrain.bin
run_two_site_job -- sh model.sh '{x}'
# shellcheck disable=SC2016 # awk expands its variables.
(($(count_saved_rows out '$4 != 1') == 0)) || report_failure "a wrong result is saved"
if ! is_control; then
  ((exit_status == 2)) && grep -q 'terrain.bin has other contents' stderr && report_pass "the other terrain is refused"
elif ((exit_status == 0)) && has_status out "all(site['saved_count'] > 0 for site in status['sites'])"; then
  report_pass "both sites have saved results"
fi
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
