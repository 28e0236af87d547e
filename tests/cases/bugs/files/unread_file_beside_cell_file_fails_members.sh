#!/bin/bash
# The cells name rain/storm.txt. During the run, the user saves rain/notes.txt, which no cell names and no member reads.
# Expected: status 0, with every member saved.
# CONTROL=1 saves the notes in the working directory.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir rain
echo 1 > rain/storm.txt
echo 'sleep 0.3; echo $(($1 * $(cat "$2"))) > flow.txt' > run.sh
(echo x,rain_file; seq -f %g,rain/storm.txt 50) > table.csv
timeout -k 5 $hang_timeout metacomm run --quiet --output out --workers 2 --table table.csv --output-column flow=flow.txt \
  --discard-stdout -- sh -e run.sh {x} {rain_file} 2> stderr &
run_pid=$!
wait_for_saved_count out 20
echo 'The storm is from the gauge at the dam.' > "$([ -n "${CONTROL:-}" ] && echo . || echo rain)/notes.txt"
wait $run_pid
exit_status=$?
((exit_status == 0 && $(count_saved_rows out '$5 == $3') == 50)) && report_pass "all 50 results are correct"
report_failure "exit status $exit_status: $(metacomm failures out | grep -m 1 -E '^[0-9]+ units?:')"
