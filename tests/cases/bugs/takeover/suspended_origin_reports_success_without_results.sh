#!/bin/bash
# The master's host is suspended. A replica's host takes over, and finishes the job. The first host continues within
# the few seconds in which the others stop. Its supervisor hears from their agent that rank 0 has exited with status 0,
# before its own agent knows of the takeover, and so nothing compares the logs.
# `metacomm run` exits with status 0, and the state is "complete", although the output directory has 1 of 20 results.
# That is a race if all processes continue at once, so here the supervisor gets up to 3 s before the others.
# Expected: "Status 0 means ... that the output directory has every result" (CHANGELOG.md).
# CONTROL=1 continues the host before the members end. SIMULTANEOUS=1 continues all processes at once.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
{ echo x; seq 20; } > table.csv
touch hold
run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
  --table "$work_directory/table.csv" -- \
  sh -c "while test {x} != 1 && test -e $work_directory/hold; do sleep 0.1; done; printf {x}" 2> run.log &
run_pid=$!
wait_for_origin_status out "status['saved_count'] > 0 and status['takeover']['is_available']"
supervisor_pid=$(query_origin_status out "status['supervisor']['pid']")
origin_pids=$(list_host_pids 127.0.0.1)

has_new_master() { (($(grep -lzx METACOMM_RANK=0 /proc/[0-9]*/environ 2> /dev/null | wc -l) > 1)); }
# The committed end lengthens this file at the master. Its follower may stop before it hears of the commit.
get_steering_size() { cat disks/127.0.0.[23]/home/.metacomm/*/holders/*/log/steering | wc -c; }
has_committed_end() { ! has_new_master && (($(get_steering_size) > steering_size)); }
has_recorded_outcome() { grep -q '"exit_status":[0-9]' "$origin_home/out/run_status.json"; }
kill -STOP $origin_pids
wait_until $hang_timeout has_new_master || report_setup_error "no host has taken over"
if [ -z "${CONTROL:-}" ]; then
  steering_size=$(get_steering_size)
  rm hold
  wait_until $hang_timeout has_committed_end || report_setup_error "the new master has not ended the job"
fi
if [ -z "${SIMULTANEOUS:-}" ]; then
  kill -CONT "$supervisor_pid"
  wait_until 3 has_recorded_outcome
fi 2> /dev/null
kill -CONT $origin_pids 2> /dev/null
rm -f hold
wait $run_pid
exit_status=$?

row_count=$(run_on_origin metacomm export out 2> /dev/null | grep -c ,saved,)
summary="exit status $exit_status, state $(query_origin_status out "status['state']"), $row_count of 20 results"
((exit_status == 0 && row_count < 20)) && report_failure "$summary"
report_pass "$summary"
