#!/bin/bash
# With no fault: members at an ssh site read the latest file of a directory. The job is cancelled, a newer file is
# added, and the job is resumed from a shell that has one more variable. The workers' variables do not change.
# Expected: the resume ends with status 2, as it does from the same shell, or all results come from one file.
# CONTROL=1 resumes with the same variables.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

use_remote_shell
mkdir data
echo 10.0 > data/rain_1.txt
{ echo x; seq -f %.1f 1 400; } > rows.csv
cat > member.sh <<SCRIPT
#!/bin/sh
for path in $work_directory/data/*; do :; done
read rain < \$path
sleep 0.15
awk "BEGIN { print \$1 * \$rain }"
SCRIPT
chmod +x member.sh
program=("$work_directory/member.sh" '{x}')
write_settings
add_ssh_site a 9000 127.0.0.{2..4}
start_run 127.0.0.1 --table "$work_directory/rows.csv"
wait_for_host_status 127.0.0.1 "status['saved_count'] > 100"
steer_job 127.0.0.1 cancel
wait_for_exit $hang_timeout || report_setup_error "run has not exited after cancel"
echo 20.0 > data/rain_2.txt
[ -n "${CONTROL:-}" ] || export EDITOR=vi
: > 127.0.0.1.log
start_run 127.0.0.1 --table "$work_directory/rows.csv"
wait_for_exit $hang_timeout || report_setup_error "the job has not ended"
run_on_host 127.0.0.1 metacomm export "$output_directory" 2> export.log | tr -d '"' > results.csv
count_results() { awk -F, -v rain=$1 '$2 == "saved" && $4 == rain * $3' results.csv | wc -l; }
summary="exit status $exit_status; $(count_results 10) results have the first file, and $(count_results 20) the second; run printed $(wc -l < 127.0.0.1.log) lines"
((exit_status != 0 || $(count_results 20) == 0)) && report_pass "$summary"
report_failure "$summary"
