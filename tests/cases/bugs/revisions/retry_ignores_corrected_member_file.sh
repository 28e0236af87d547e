#!/bin/bash
# A cell names each member's rainfall file. During the run, the user corrects the file of a member that has not started,
# so that member fails. The user then does what table-members.md says: "`metacomm retry` computes it with the new file."
# Expected: after a retry and a repetition of the command, status 0, and that member has the corrected rainfall.
# CONTROL=1 gives the file with --input, for which the retry works once the job has stopped.
source "$(dirname "$0")/../../lib/serial.sh"
source "$library_directory/held_units.sh"

row_count=$([ -n "${CONTROL:-}" ] && echo 3000 || echo 30)
mkdir rain
for ((row = 1; row <= row_count; ++row)); do echo 1 > rain/$row.txt; done
hold_units
echo "$(format_hold_loop '$1 -gt 20')"'; [ $1 -gt 30 ] || sleep 0.3; echo $(($1 * $(cat "$2"))) > flow.txt' > run.sh
write_table "$row_count"
printf 'order = "id"\n[[site]]\nname = "home"\nworkers = 2\n' > sites.toml  # The held members must not start early.
run_arguments=(--config sites.toml --table table.csv --output-column flow=flow.txt --discard-stdout)
[ -z "${CONTROL:-}" ] || run_arguments+=(--input 'rain/{x}.txt:rain.txt')
run_arguments+=(-- sh -e run.sh {x} "$([ -n "${CONTROL:-}" ] && echo rain.txt || echo 'rain/{x}.txt')")
hang_timeout=600  # The control has 3,000 members.
timeout -k 5 $hang_timeout metacomm run --quiet --output out "${run_arguments[@]}" 2> stderr &
run_pid=$!
wait_for_saved_count out 16
echo 2 > "rain/$row_count.txt"
release_units
wait $run_pid
first_exit_status=$?
((first_exit_status <= 1)) || report_setup_error "the first run has exit status $first_exit_status"
((first_exit_status == 0)) || metacomm retry out > /dev/null || report_setup_error "metacomm retry fails"
resume_job $hang_timeout "${run_arguments[@]}"
((exit_status == 0 && $(count_saved_rows out "\$3 == $row_count && \$4 == 2 * \$3") == 1)) &&
  report_pass "the member has the corrected rainfall"
report_failure "after the retry, the run has exit status $exit_status: $(tail -n 1 stderr)"
