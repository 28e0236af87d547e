#!/bin/bash
# A job at a manual site with replicas is cancelled. The user copies ./out to ./variant, and renames ./out to ./final. In the
# copy, `metacomm retry` and a resume replace five results. When ./final is resumed, the replicas replace its own five results
# with the copy's, with status 0. A copy on another host does the same.
# Promises L16 and L2: nothing that is done with a copy changes the original.
# Expected: the original keeps its results, or one of the runs is refused.
# Cause: AskReplicasForOriginal returns nothing at a manual site, and manual replicas do not compare the launch's location
# with those that they have served.
# CONTROL=1 does not run the copy.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

printf '%s\n' 'reissue_timeout = "5s"' 'order = "id"' '[[site]]' 'name = "lab"' 'launcher = "manual"' 'hosts = ["127.0.0.2", "127.0.0.3"]' \
  'first_port = 9000' > sites.toml
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
compile_held_model
program=("$work_directory/model" 20 1 10)
# start_job DIRECTORY restarts the manual hosts, and gives `metacomm run`.
start_job() {
  local host
  for host in 127.0.0.{2,3}; do
    kill_host $host
    restore_host $host
    run_on_host $host metacomm node --job "$work_directory/job" --output data -- "${program[@]}" >> "$host.log" 2>&1 &
  done
  output_directory=$work_directory/home/$1
  start_run 127.0.0.1 --job "$work_directory/job"
}
export_rows() { run_on_host 127.0.0.1 metacomm export "$output_directory" --status saved 2> /dev/null > "$1"; }

start_job out
wait_for_host_status 127.0.0.1 "status['takeover']['is_available'] and status['saved_count'] >= 10"
steer_job 127.0.0.1 cancel
wait_for_exit $hang_timeout || report_setup_error "run has not exited after cancel"
release_units
export_rows before.csv

cp -a disks/127.0.0.1/home/{out,variant}
mv disks/127.0.0.1/home/{out,final}
if [ -z "${CONTROL:-}" ]; then
  kill_host 127.0.0.2
  kill_host 127.0.0.3
  output_directory=$work_directory/home/variant steer_job 127.0.0.1 retry --units 0-4
  start_job variant
  wait_for_exit $hang_timeout || report_setup_error "the copy's run has not ended: $(tail -n 1 127.0.0.1.log)"
fi

start_job final
wait_for_exit $hang_timeout || report_failure "the original's resume has not ended: $(tail -n 1 127.0.0.1.log)"
export_rows after.csv
replaced_count=$(grep -cvxFf after.csv before.csv)
((replaced_count == 0)) || report_failure "the original's resume had status $exit_status, and replaced $replaced_count of its results"
report_pass "the original has kept its results; its resume had status $exit_status"
