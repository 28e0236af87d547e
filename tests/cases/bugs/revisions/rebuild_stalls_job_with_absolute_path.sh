#!/bin/bash
# The wrapper starts the model by its absolute path, and the user rebuilds the model while the job runs.
# Expected: status 0, and every result from the old build.
# CONTROL=1 lets the wrapper find the model through PATH.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir build
cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) { printf("%d\n", SCALE * atoi(argv[1])); }
C
cc -DSCALE=1 model.c -o build/flood_model || report_setup_error "model.c does not compile"
export PATH=$PWD/build:$PATH
echo "sleep 0.3; $([ -n "${CONTROL:-}" ] || echo "$PWD/build/")flood_model \$1 > flow.txt" > run.sh
write_table 40
timeout -k 5 $hang_timeout metacomm run --quiet --output out --workers 2 --table table.csv --output-column flow=flow.txt \
  --discard-stdout -- sh -e run.sh {x} 2> stderr &
run_pid=$!
wait_for_saved_count out 4
cc -DSCALE=2 model.c -o build/flood_model
wait $run_pid
exit_status=$?
correct_count=$(count_saved_rows out '$4 == $3')
((exit_status == 0 && correct_count == 40)) && report_pass "all 40 results come from the old build"
report_failure "exit status $exit_status (124 is a timeout), with $correct_count of 40 results from the old build"
