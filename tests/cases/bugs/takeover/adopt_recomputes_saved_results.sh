#!/bin/bash
# The head node, which is the first of four `hosts` and has the output directory, is lost. A replica takes over and
# finishes the job. The user removes the dead host from the configuration, and repeats the command with --adopt on the
# host that ran the master last.
# Expected: the output directory gets the saved results, or the command is refused.
# CONTROL=1 repeats the command on a host that is not in the list.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

compile_held_model
program=("$work_directory/model" 600 1 50)
write_configuration() { echo 'reissue_timeout = "3s"' > sites.toml; add_ssh_site a 9000 "$@"; }
write_configuration 127.0.0.{1..4}
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
kill_host 127.0.0.1
release_units
wait_for_host_status 127.0.0.4 "status['state'] == 'complete'"
run_on_host 127.0.0.4 metacomm export "$output_directory" > saved.csv 2> /dev/null
(($(wc -l < saved.csv) == 601)) || report_setup_error "the replica does not export 600 results"
has_no_processes() { [ -z "$(list_host_pids 127.0.0.4)" ]; }
wait_until $hang_timeout has_no_processes

write_configuration 127.0.0.{2..4}
host=$([ -n "${CONTROL:-}" ] && echo 127.0.0.7 || echo 127.0.0.4)
start_run $host --adopt
wait_for_exit $hang_timeout && [ $exit_status = 0 ] || report_pass "exit status $exit_status: $(tail -n 2 $host.log)"
run_on_host $host metacomm export "$output_directory" > adopted.csv 2> /dev/null
replaced_count=$(grep -cvxFf adopted.csv saved.csv)
((replaced_count == 0)) && report_pass "every saved result was adopted"
report_failure "exit status 0, and $replaced_count of 600 saved results were replaced; run printed $(wc -l < $host.log) lines"
