#!/bin/bash
# A job with replica_sites runs without any fault. On a further host of a replica site, which has a spare, `status` says
# `interrupted`. `clean` there has status 0, and deletes the store=site fields of every site while the job runs.
# Promises SO11, SO1 and E10: `clean` empties only a stopped job's stores.
# Expected: `clean` is refused, and the fields stay.
# Cause: such a spare has a holder directory, but no supervisor until it votes. ReadJobStatus takes that for an interrupted
# job, which RunClean accepts.
# CONTROL=1 gives the command on that site's voter.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_settings 'replica_sites = ["legacy", "arm"]' 'order = "id"'
add_ssh_site lab 9000 127.0.0.2
add_ssh_site legacy 9100 127.0.0.{3,4}
add_ssh_site arm 9200 127.0.0.5
member_seconds=0 write_table 12
hold_rows 11
echo 'seq $1 99 > grid.txt' >> member.sh
start_run 127.0.0.1 "${table_options[@]}" --output-column grid=grid.txt,shape=N,store=site
wait_for_host_status 127.0.0.1 "status['takeover']['is_available'] and status['saved_count'] == 11"

host=$([ -n "${CONTROL:-}" ] && echo 127.0.0.3 || echo 127.0.0.4)
state=$(query_host_status $host "status['state']")
run_on_host $host timeout $hang_timeout metacomm clean "$output_directory" > clean.log 2>&1
clean_status=$?
release_units
wait_for_exit $hang_timeout && [ $exit_status = 0 ] || report_setup_error "the run has exit status $exit_status"
run_on_host 127.0.0.1 metacomm verify "$output_directory" --stored-fields > verify.log 2>&1 ||
  report_failure "the running job was $state there, and clean had status $clean_status: $(grep lost verify.log)"
report_pass "every field is readable; clean had status $clean_status"
