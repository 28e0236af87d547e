#!/bin/bash
# The command names rain.txt. The user adds workers with `metacomm worker`, from a directory with an outdated copy of
# it. Nothing that the job started with has changed.
# Expected: the added workers are turned away, as for another executable or variable, and every unit is saved.
# CONTROL=1 gives the added workers another script in place of another rain.txt.
source "$(dirname "$0")/../../lib/common.sh"

mkdir outdated
echo 5 | tee rain.txt > outdated/rain.txt
printf '#!/bin/sh\nsleep 0.2\necho $(($1 * $(cat "$2")))\n' | tee model.sh > outdated/model.sh
chmod +x model.sh outdated/model.sh
if [ -n "${CONTROL:-}" ]; then echo 'exit 1' >> outdated/model.sh; else echo 7 > outdated/rain.txt; fi
{ echo x; seq 1 60; } > table.csv
timeout -k 5 $hang_timeout metacomm run --quiet --output out --workers 1 --table table.csv --output-column y=- --discard-stdout \
  -- ./model.sh '{x}' rain.txt 2> run.log &
run_pid=$!
wait_for_saved_count out 3
(cd outdated && exec metacomm worker --job ../out --count 2 -- $(cat ../out/table_program)) 2> worker.log &
wait $run_pid
exit_status=$?
correct_count=$(count_saved_rows out '$4 == 5 * $3')
((correct_count == 60)) && report_pass "exit status $exit_status, and all 60 results are correct"
report_failure "exit status $exit_status with $correct_count of 60 results: $(grep -m1 -o 'this run differs.*modified)' run.log)"
