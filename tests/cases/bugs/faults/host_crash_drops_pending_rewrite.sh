#!/bin/bash
# During a cut, site s0 starts a member again, which truncates its file, and then s1 delivers the member's result. The log names the
# unfinished second execution, and `verify` warns. Then the worker and the gateway of s0 die together, as in a host's crash. The next
# gateway reports no rewritten unit, so the master logs the execution as finished, and the job ends with an empty file and no warning.
# Expected: a complete file, or an error or a warning.
# CONTROL=1 kills only the worker.
# Expected failure: open
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir peaks
write_three_sites 1 1 0
sed -i '1i reissue_timeout = "4s"' sites.toml
write_table 8
cat > model.sh <<SCRIPT
exec 3> $PWD/peaks/\$1.txt
if [ \$METACOMM_SITE = s1 ]; then
  touch $barrier_path.\$1
elif [ -e $barrier_path.\$1 ] && [ ! -e $barrier_path.repeated ]; then
  touch $barrier_path.repeated
  while :; do sleep 0.1; done
fi
sleep 1
echo \$1 >&3
printf %s \$1
SCRIPT
has_logged_rewrite() { metacomm verify out 2>&1 | grep -q 'second execution'; }

start_job --config sites.toml --table table.csv -- sh model.sh '{x}'
wait_until 30 has_ended_or_saved_at_all_sites || report_setup_error "a site has saved no result within 30 s"
metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
wait_until 40 test -e barrier.repeated || report_setup_error "site s0 has repeated no member of s1"
metacomm testbed heal out s1 > /dev/null
wait_for_saved_count out 8
wait_until 10 has_logged_rewrite
roles=$(is_control && echo "('worker',)" || echo "('worker', 'gateway')")
read -ra pids <<< "$(list_pids out "process['site'] == 's0' and process['role'] in $roles")"
kill -STOP "${pids[@]}" && kill -KILL "${pids[@]}" || report_setup_error "the processes of s0 were not killed"
wait_for_job
empty_count=$(find peaks -empty | wc -l)
((empty_count == 0)) && report_pass "all 8 saved members have complete files"
((exit_status == 1 || exit_status == 2)) && report_pass "the run has exit status $exit_status"
has_logged_rewrite && ((exit_status == 0)) && report_pass "verify warns"
report_failure "exit status $exit_status without a warning; $empty_count of 8 saved members have an empty file"
