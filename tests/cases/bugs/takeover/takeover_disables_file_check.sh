#!/bin/bash
# Members read the latest file of a directory. The master's process hangs, and a replica takes over. The user then adds
# a newer file. The shell in which the job was started has one variable that an ssh login lacks.
# Expected: the run ends with status 2, as it does without the takeover, or all results come from one file.
# CONTROL=1 has no takeover. CONTROL=2 has a takeover, but no such variable.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

use_remote_shell
[ "${CONTROL:-}" = 2 ] || export EDITOR=vi
mkdir data
echo 10.0 > data/rain_1.txt
{ echo x; seq -f %.1f 1 400; } > rows.csv
cat > member.sh <<SCRIPT
#!/bin/sh
for path in $work_directory/data/*; do :; done
read rain < \$path
sleep 0.15
$(format_hold_loop '${1%.*} -gt 300')
awk "BEGIN { print \$1 * \$rain }"
SCRIPT
chmod +x member.sh
hold_units
program=("$work_directory/member.sh" '{x}')
write_settings 'order = "id"'  # The held members must not start early.
add_ssh_site a 9000 127.0.0.{2..4}
start_run 127.0.0.1 --table "$work_directory/rows.csv"
wait_for_takeover_availability 127.0.0.1
if [ "${CONTROL:-}" != 1 ]; then
  kill -STOP $(query_host_status 127.0.0.1 "*[p['pid'] for p in status['processes'] if p['role'] == 'master']")
  wait_for_host_status 127.0.0.1 "status['master_host'] != '127.0.0.1' and status['state'] == 'running'"
fi
wait_for_host_status 127.0.0.1 "status['saved_count'] > 150"
echo 20.0 > data/rain_2.txt
release_units
wait_for_exit $hang_timeout || report_setup_error "the job has not ended"
run_on_host 127.0.0.1 metacomm export "$output_directory" 2> export.log | tr -d '"' > results.csv
count_results() { awk -F, -v rain=$1 '$2 == "saved" && $4 == rain * $3' results.csv | wc -l; }
summary="exit status $exit_status; $(count_results 10) results have the first file, and $(count_results 20) the second; run printed $(wc -l < 127.0.0.1.log) lines"
((exit_status != 0 || $(count_results 20) == 0)) && report_pass "$summary"
report_failure "$summary"
