#!/bin/bash
# While a job runs, the user makes its --input files of 170 kB writable for the group, and then appends rows. A hard
# link, as from `cp -al`, has the same effect.
# Expected: the rows are added, since no file has other contents.
# CONTROL=1 omits the chmod.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir rain
for x in $(seq 8); do seq "$x" 30000 > "rain/$x.txt"; done
echo "head -n 1 rain.txt > flow.txt; [ \$1 != 4 ] || until [ -e $PWD/continue ]; do sleep 0.1; done" > run.sh
run_arguments=(--quiet --output out --workers 2 --table table.csv --input 'rain/{x}.txt:rain.txt'
  --output-column flow=flow.txt --discard-stdout -- sh -e run.sh '{x}')
write_table 4
timeout -k 5 $hang_timeout metacomm run "${run_arguments[@]}" 2> first_stderr &
wait_for_saved_count out 3
[ -n "${CONTROL:-}" ] || chmod -R g+w rain
write_table 8
timeout -k 5 $hang_timeout metacomm run --append "${run_arguments[@]}" 2> stderr &
append_pid=$!
has_answer() { ! kill -0 $append_pid 2> /dev/null || has_status out "status['unit_count'] == 8"; }
wait_until $hang_timeout has_answer || report_setup_error "--append has no effect"
touch continue
wait $append_pid
exit_status=$?
((exit_status == 0 && $(count_saved_rows out '$4 == $3') == 8)) && report_pass "all 8 results are correct"
report_failure "--append has exit status $exit_status: $(tail -n 1 stderr)"
