#!/bin/bash
# Members share a cache. Under `flock`, the first one writes it and then creates a marker; all read it once the marker
# exists. The member that writes it is killed halfway, and another one writes it again, completely.
# Expected: status 0, with every member saved, as with release 0.3.0. No member reads the partial cache.
# CONTROL=1 omits the kill.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir cache
cat > run.sh <<SCRIPT
# Member 1 begins the cache, and its repetition leaves the cache to another member.
if [ \$1 != 1 ]; then
  until [ -s $PWD/writer.log ]; do sleep 0.1; done
elif [ -s $PWD/writer.log ]; then
  until [ -e $PWD/cache/complete ]; do sleep 0.1; done
fi
exec 9> $PWD/cache/lock
flock 9
if [ ! -e $PWD/cache/complete ]; then
  sleep 2
  echo first half > $PWD/cache/grid.txt
  echo \$\$ >> $PWD/writer.log
  until [ -e $PWD/continue ]; do sleep 0.1; done
  echo second half >> $PWD/cache/grid.txt
  touch $PWD/cache/complete
fi
exec 9>&-
sleep 0.1
echo \$((\$1 * \$(wc -l < $PWD/cache/grid.txt))) > flow.txt
SCRIPT
write_table 12
run_arguments=(--workers 2 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e run.sh '{x}')
timeout -k 5 $hang_timeout metacomm run --quiet --output out "${run_arguments[@]}" 2> stderr &
run_pid=$!
wait_until $hang_timeout test -s writer.log || report_setup_error "no member writes the cache"
[ -n "${CONTROL:-}" ] || kill -KILL "$(head -n 1 writer.log)"
touch continue
wait $run_pid
exit_status=$?
((exit_status == 0 && $(count_saved_rows out '$4 == 2 * $3') == 12)) && report_pass "all 12 results are correct"
first_outcome="exit status $exit_status: $(tail -n 1 stderr)"
resume_job $hang_timeout "${run_arguments[@]}"
report_failure "$first_outcome; the resume has exit status $exit_status"
