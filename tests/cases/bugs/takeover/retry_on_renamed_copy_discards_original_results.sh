#!/bin/bash
# The output directories are on a file system that all login nodes share, and two of them have the replicas. The user
# copies ./out to ./trial, runs another model there, and keeps that: `mv out old; mv trial out`. While ./old computes
# an appended row, the user gives `metacomm export out` and `metacomm retry out` on a replica's host. Both act on ./old,
# because a separated copy keeps its run id, and the host's registry still has the earlier path of ./old.
# Expected: the export has the values of ./out, and ./old keeps its saved results.
# CONTROL=1 gives the commands on a host without a replica.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 > table.csv
# run_table DIRECTORY FACTOR [OPTION...]
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" "${@:3}" \
    --output "$work_directory/$1" --table "$work_directory/table.csv" -- \
    sh -c "test {x} != 4 || sleep 1000; printf %s \$(({x} * $2))"
}
command_host=127.0.0.2
[ -z "${CONTROL:-}" ] || command_host=127.0.0.4

run_table out 1 || report_setup_error "the first run has exit status $?"
cp -a out trial
run_table trial 100 --recompute || report_setup_error "the run in the copy has exit status $?"
mv out old
mv trial out

echo 4 >> table.csv
run_table old 1 --append 2> append.log &
wait_for_origin_status "$work_directory/old" "status['running_count'] > 0 and status['takeover']['is_available']"
# The pause keeps discarded units from being saved again before they are counted.
run_on_origin metacomm pause "$work_directory/old" || report_setup_error "pause has exit status $?"

values=$(run_on_host $command_host metacomm export "$work_directory/out" | tail -n +2 | cut -d, -f4 | xargs)
run_on_host $command_host metacomm retry "$work_directory/out" --units 0-2
wait_until 3 has_origin_status "$work_directory/old" "status['saved_count'] < 3"
saved_count=$(run_on_origin metacomm export "$work_directory/old" | grep -c ,saved,)
summary="./out exports [$values], expected [100 200 300]; after its retry, ./old has $saved_count of its 3 results"
[ "$values" = "100 200 300" ] && ((saved_count == 3)) && report_pass "$summary"
report_failure "$summary"
