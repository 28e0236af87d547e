#!/bin/bash
# A batch site with a submit_host and the default `directory` is a replica site, and has store=site fields. While the job
# runs, the user logs in on that submit host, and changes to a project directory. `retry --lost-fields` there discards every
# result of the site, although all fields are intact, and `verify --stored-fields` calls them lost.
# Promises SO10, OU10 and L13: only members that have lost a field are discarded, also on a site's voter.
# Expected: no unit is retried.
# Cause: RunStores::ListLocations runs `serve-store` without ssh if a batch site's host is this one. The store's path,
# .metacomm/..., is then relative to the user's working directory and not to the home directory.
# CONTROL=1 gives the command in the home directory.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_settings 'replica_sites = ["campus"]' 'order = "id"' \
  '[[site]]' 'name = "lab"' 'workers = 0' 'address = "127.0.0.1"' 'first_port = 9000' \
  '[[site]]' 'name = "campus"' 'launcher = "pbs"' 'workers = 0' 'first_port = 9100' "ssh_command = [\"$PWD/mock_ssh\"]" \
  'pbs = { submit_host = "127.0.0.2" }'
member_seconds=0 write_table 6
hold_rows 5
echo 'seq $1 99 > grid.txt' >> member.sh
start_run 127.0.0.1 "${table_options[@]}" --output-column grid=grid.txt,store=site
wait_for_host_status 127.0.0.1 "status['state'] != 'starting'"
# The user's own batch script.
cp -a disks/127.0.0.1/home/out/job job
run_on_host 127.0.0.9 metacomm worker --job "$PWD/job" --site campus -- $(cat disks/127.0.0.1/home/out/table_program) > worker.log 2>&1 &
wait_for_host_status 127.0.0.2 "status['saved_count'] == 5"
has_five_results() { (($(run_on_host 127.0.0.2 metacomm export "$output_directory" 2> /dev/null | grep -c ,saved,) == 5)); }
wait_until $hang_timeout has_five_results || report_setup_error "the submit host lacks results"

mkdir disks/127.0.0.2/home/project
directory=$([ -n "${CONTROL:-}" ] && echo . || echo project)
run_on_host 127.0.0.2 env -C "$directory" metacomm retry "$output_directory" --lost-fields > retry.log 2>&1
! grep -q 'will run again' retry.log || report_failure "no field was lost, but: $(tail -n 1 retry.log)"
report_pass "$(tail -n 1 retry.log)"
