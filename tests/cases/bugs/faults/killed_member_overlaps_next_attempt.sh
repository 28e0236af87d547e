#!/bin/bash
# A member appends to a file of its own outside its scratch directory, and its worker is killed. On a loaded host, the
# member's processes can outlive the start of its next attempt.
# Expected: the member runs once more, and saves 40.
# CONTROL=1 leaves out the kill.
source "$(dirname "$0")/../../lib/barrier.sh"

step_count=40
head -c 1M /dev/urandom > rain0.bin
head -c 1M /dev/urandom > rain1.bin
printf 'step_count\n1\n%d\n' $step_count > members.csv
mkdir work
cat > model.sh <<SCRIPT
#!/bin/sh
# Usage: model.sh STEP_COUNT. Writes one line per step to the member's own file, and prints the number of lines.
echo "\$METACOMM_UNIT_ID \$METACOMM_RANK" >> $PWD/starts.log
steps_file=$PWD/work/steps_\$METACOMM_UNIT_ID.txt
: > \$steps_file
for step in \$(seq \$1); do echo \$step >> \$steps_file; sleep 0.2; done
until [ \$1 = 1 ] || [ -e $barrier_path ]; do sleep 0.1; done
wc -l < \$steps_file
SCRIPT
chmod +x model.sh

timeout -k 5 $hang_timeout metacomm run --quiet --output out --workers 6 --table members.csv --input 'rain{unit_id}.bin:rain.bin' \
  --output-column line_count=- --discard-stdout -- ./model.sh {step_count} > stdout 2> stderr &
run_pid=$!
wait_for_saved_count out 1
wait_until $hang_timeout grep -q '^1 ' starts.log || report_setup_error "unit 1 has not started within $hang_timeout s"
sleep 1
rank=$(awk '$1 == 1 { print $2; exit }' starts.log)
[ -n "${CONTROL:-}" ] || kill -KILL $(list_pids out "process['role'] == 'worker' and process['rank'] == $rank") ||
  report_setup_error "worker $rank is not running"
release_barrier
wait $run_pid
exit_status=$?

start_count=$(grep -c '^1 ' starts.log)
saved_value=$(metacomm export out 2> /dev/null | awk -F, '$1 == 1 { print $2 == "saved" ? $4 : $2 }')
summary="unit 1 started $((start_count - 1)) more times, and has the outcome '$saved_value' (expected $step_count);"
summary+=" exit status $exit_status"
((start_count == 2 - ${CONTROL:-0} && exit_status == 0)) && [ "$saved_value" = $step_count ] && report_pass "$summary"
report_failure "$summary $(grep -v restarting stderr | tail -n 2 | cut -c 1-200)"
