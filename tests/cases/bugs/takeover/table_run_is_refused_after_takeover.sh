#!/bin/bash
# A table run on hosts that share no home directory. The origin is lost, and a replica takes over. The user repeats the
# command on the new master's host, with added rows and --append. The origin then returns with a new disk, and the user
# repeats it there. The paths and the contents of all files are equal on every host.
# Expected: the rows are added, and the origin rejoins.
# CONTROL=1 runs every command in one shared working directory.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

reissue_timeout=20s  # A stalled disk must not move the master while the job is extended.
write_settings
add_ssh_site a 9000 127.0.0.{2..4}
write_table 5000
start_table_run() {
  run_on_host "$1" env ${CONTROL:+-C "$work_directory"} metacomm run --quiet --config "$work_directory/sites.toml" \
    --output "$output_directory" "${table_options[@]}" --append -- "${program[@]}" > "$1.log" 2>&1 &
  command_pid=$!
}
start_table_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
kill_host 127.0.0.1
wait_for_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['takeover']['is_available']"
master_host=$(query_host_status 127.0.0.3 "status['master_host']")
problems=()

seq 5000 5009 >> rows.csv
start_table_run $master_host
has_answer() { has_exited $command_pid || has_host_status $master_host "$1"; }
wait_until $hang_timeout has_answer "status['unit_count'] == 5010"
if ! has_host_status $master_host "status['unit_count'] == 5010"; then
  problems+=("--append on $master_host: $(cut -c 1-250 $master_host.log | sed "s|$work_directory||")")
  sed -i '5002,$d' rows.csv
fi

mv disks/127.0.0.1 old_disk
restore_host 127.0.0.1
start_table_run 127.0.0.1
wait_until $hang_timeout has_answer "status['takeover']['holders'][0]['role'] in ('voter', 'follower')"
! has_exited $command_pid || problems+=("run on the origin: $(cut -c 1-200 127.0.0.1.log | sed "s|$work_directory||")")
((${#problems[@]} == 0)) && report_pass "the rows were added, and the origin has rejoined"
report_failure "${problems[*]}"
