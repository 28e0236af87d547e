#!/bin/bash
# A job with replicas has finished, and is backed up. The user runs a wrong model with --recompute, restores ./out from
# the backup, and repeats the original command while ssh fails for a moment. The replicas then compare only the location
# of the directory, and not its revision. The master takes their log, and is refused. ./out then exports nothing.
# Expected: "A refused resume changes nothing" (CHANGELOG.md), so ./out keeps the restored values.
# CONTROL=1 has no outage.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 > table.csv
# run_table FACTOR [OPTION...]
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "${@:2}" \
    --table "$work_directory/table.csv" -- sh -c "printf %s \$(({x} * $1))"
}

run_table 1 || report_setup_error "the first run has exit status $?"
cp -a "$origin_home/out" backup
run_table 100 --recompute || report_setup_error "the second run has exit status $?"
rm -rf "$origin_home/out"
mv backup "$origin_home/out"

[ -n "${CONTROL:-}" ] || touch down-127.0.0.{2,3}
run_table 1 2> run.log &
run_pid=$!
wait_until $hang_timeout test -s run.log || report_setup_error "the resume has printed no message"
restore_host 127.0.0.2
restore_host 127.0.0.3
wait $run_pid
exit_status=$?
values=$(run_on_origin metacomm export out | tail -n +2 | cut -d, -f4 | xargs)
summary="the resume has exit status $exit_status, and ./out then exports [$values], expected [1 2 3]"
[ "$values" = "1 2 3" ] && report_pass "$summary"
report_failure "$summary"
