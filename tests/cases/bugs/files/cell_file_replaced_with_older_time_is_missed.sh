#!/bin/bash
# The cells name the rainfall file. During the run, the user replaces it with a corrected file from the day before, by
# mv. `cp -p`, `rsync -a`, `tar x` and `unzip` also keep the earlier modification time.
# Expected: the later members fail or the run is refused, and no saved result has the corrected rainfall.
# CONTROL=1 uses cp, which sets the modification time.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir rain
echo 1 > rain/storm.txt
echo 2 > corrected.txt
touch -d '1 day ago' corrected.txt
echo 'sleep 0.3; echo $(($1 * $(cat "$2"))) > flow.txt' > run.sh
(echo x,rain_file; seq -f %g,rain/storm.txt 50) > table.csv
timeout -k 5 $hang_timeout metacomm run --quiet --output out --workers 2 --table table.csv --output-column flow=flow.txt \
  --discard-stdout -- sh -e run.sh {x} {rain_file} 2> stderr &
run_pid=$!
wait_for_saved_count out 20
$([ -n "${CONTROL:-}" ] && echo cp || echo mv) corrected.txt rain/storm.txt
wait $run_pid
exit_status=$?
new_count=$(count_saved_rows out '$5 != $3')
((new_count == 0)) && report_pass "exit status $exit_status, and no result has the corrected rainfall"
report_failure "exit status $exit_status; $new_count of $(count_saved_rows out) results have the corrected rainfall"
