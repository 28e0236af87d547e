#!/bin/bash
# All members but the first read levee.txt, of which the second site has an outdated version. The master's site reads it
# while the second is in a long member, so the run ends with status 2. The user resumes without the second site.
# Expected: status 2 until `metacomm retry` has discarded that site's results.
# CONTROL=1 runs `metacomm retry --site away` before the resume.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model ''
# The ssh site starts after the master's site has saved unit 0, which is then the reference unit.
sed -i "1a until metacomm export $PWD/out 2> /dev/null | grep -q ,saved,; do sleep 0.2; done < /dev/null" mock_ssh
tee model.sh > away_project/model.sh <<SCRIPT
sleep 0.2
[ \$2 != 1 ] || { printf 10; exit; }
if [ \$METACOMM_SITE = home ]; then
  until [ -e $barrier_path ]; do sleep 0.1; done
else
  echo \$2 >> $barrier_path.log
  [ \$(wc -l < $barrier_path.log) != 6 ] || sleep 50
fi
printf \$((\$(cat \$1) * \$2))
SCRIPT
write_table 12
echo 10 > levee.txt
echo 1 > away_project/levee.txt
arguments=(--config sites.toml --table table.csv -- sh model.sh levee.txt '{x}')
start_job "${arguments[@]}"
wait_for_saved_count out 6
release_barrier
wait_for_job
((exit_status == 2)) || report_setup_error "the first run has exit status $exit_status"
! is_control || metacomm retry out --site away > /dev/null 2>&1
write_local_site 1
resume_job 60 "${arguments[@]}"
report_job_outcome '$4 == 10 * $3' "come from the failed site"
