#!/bin/bash
# The table lies in the model's directory, beside the script. No member reads it. While the job runs, the user adds rows
# and repeats the command with --append. `--shared-input .:.` in the table's directory has the same effect, and so has
# any other unread file that is added to or edited in a staged directory; that also prevents reattaching.
# Expected: status 0, and the new rows are saved, as when the job is stopped.
# CONTROL=1 keeps the table outside the model's directory.
source "$(dirname "$0")/../../lib/common.sh"

mkdir catchment
printf '#!/bin/sh\nflock -s %s true\necho $1\n' "$work_directory/member.lock" > catchment/run.sh
chmod +x catchment/run.sh
table=$([ -n "${CONTROL:-}" ] || echo catchment/)members.csv
printf '%s\n' x 1 2 3 4 > "$table"
arguments=(--quiet --output out --workers 2 --table "$table" -- catchment/run.sh '{x}')
exec {lock_descriptor}> member.lock
flock $lock_descriptor
timeout -k 5 $hang_timeout metacomm run "${arguments[@]}" > run.log 2>&1 {lock_descriptor}>&- &
wait_until $hang_timeout has_status out "status['running_count'] > 0" || report_setup_error "no member has started"

printf '%s\n' 5 6 >> "$table"
timeout -k 5 $hang_timeout metacomm run --append "${arguments[@]}" > append.log 2>&1 {lock_descriptor}>&- &
append_pid=$!
is_append_decided() { ! kill -0 $append_pid 2> /dev/null || has_status out "status['unit_count'] == 6"; }
wait_until $hang_timeout is_append_decided
flock -u $lock_descriptor
wait $append_pid
exit_status=$?
((exit_status == 0 && $(count_saved_rows out) == 6)) && report_pass "the appended rows are saved"
report_failure "--append has exit status $exit_status: $(head -c 200 append.log)"
