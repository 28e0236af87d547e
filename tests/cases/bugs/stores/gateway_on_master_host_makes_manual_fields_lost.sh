#!/bin/bash
# A manual site's hosts have their own disks, and the master's host is the second of its `hosts`. The run has status 0, and
# its store=site fields are intact on the first host. `retry --lost-fields` discards every result.
# Promises SO5, SO10 and L13: for a manual site, the message names the directory to which to copy its store, and only
# members that have lost a field are discarded.
# Expected: `retry --lost-fields` discards nothing.
# Cause: the second gateway creates an empty store in the output directory. RunStores::ListLocations takes that for the
# copy of the site's store, and gives no location and no error.
# CONTROL=1 leaves the master's host out of `hosts`.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

hosts='"127.0.0.2"'
[ -n "${CONTROL:-}" ] || hosts+=', "127.0.0.1"'
write_settings '[[site]]' 'name = "lab"' 'launcher = "manual"' "hosts = [$hosts]" 'workers = 2' 'first_port = 9000'
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
member_seconds=0 write_table 10
echo 'seq $1 99 > grid.txt' >> member.sh
start_run 127.0.0.1 --job "$PWD/job" "${table_options[@]}" --output-column grid=grid.txt,shape=N,store=site
program_path=disks/127.0.0.1/home/out/table_program
wait_for_host_status 127.0.0.1 "status['is_current']"
wait_until $hang_timeout test -s $program_path || report_setup_error "$(tail -n 1 127.0.0.1.log)"
start_node() { run_on_host "$1" metacomm node --job "$PWD/job" --output "$output_directory" -- $(cat $program_path) >> nodes.log 2>&1 & }
[ -n "${CONTROL:-}" ] || run_on_host 127.0.0.1 metacomm gateway --job "$output_directory" --index 1 > gateway.log 2>&1 &
start_node 127.0.0.2
wait_for_exit $hang_timeout && [ $exit_status = 0 ] || report_setup_error "the run failed: $(tail -n 1 127.0.0.1.log)"
(($(find disks -path '*/stores/*/0/*' | wc -l) >= 10)) || report_setup_error "the site lacks a field"

run_on_host 127.0.0.1 metacomm retry "$output_directory" --lost-fields > retry.log 2>&1
! grep -q 'will run again' retry.log || report_failure "all 10 fields are intact, but: $(tail -n 1 retry.log)"
report_pass "no result is discarded: $(tail -n 1 retry.log)"
