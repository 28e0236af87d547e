#!/bin/bash
# A host becomes faulty, and computes wrong values. The user stops the job, excludes that host, and resumes from a shell
# with one more variable. The faulty host's worker is the first to connect.
# Expected: no member runs on the excluded host, and the run has status 0.
# CONTROL=1 leaves out the variable.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_settings 'log_replicas = 0'
add_ssh_site a 9000 127.0.0.2 127.0.0.3
echo 'gateway_hosts = ["127.0.0.2"]' >> sites.toml
sed -i '1i live_variables = ["PROJECT_NAME"]' sites.toml
write_table 80
cat > member.sh <<SCRIPT
#!/bin/sh
echo "\$1 \$(uname -n)" >> $work_directory/started
sleep 0.1
if [ -e "$work_directory/faulty-\$(uname -n)" ]; then echo 999.5; else echo "\$1.5"; fi
SCRIPT
start_run 127.0.0.1 "${table_options[@]}"
wait_for_host_status 127.0.0.1 "status['saved_count'] >= 2"
steer_job 127.0.0.1 cancel
wait_for_exit $hang_timeout

touch faulty-127.0.0.2 down-127.0.0.3
steer_job 127.0.0.1 exclude 127.0.0.2
: > started
((${CONTROL:-0})) || export PROJECT_NAME=basin
start_run 127.0.0.1 "${table_options[@]}"
wait_until 3 test -s started
restore_host 127.0.0.3
wait_for_exit $hang_timeout

start_count=$(grep -c ' 127.0.0.2$' started)
summary="exit status $exit_status; $start_count members have started on the excluded host"
[ "$exit_status $start_count" = "0 0" ] && report_pass "$summary"
report_failure "$summary: $(grep -m 1 reproduce 127.0.0.1.log)"
