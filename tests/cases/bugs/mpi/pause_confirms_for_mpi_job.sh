#!/bin/bash
# The user gives `metacomm pause` for a running MPI job. `exclude` behaves alike.
# Expected: a refusal, as `cancel --drain` gives for an MPI job, or the state `paused`.
# CONTROL=1 runs an ensemble.
source "$(dirname "$0")/../../lib/common.sh"

cat > program.c <<'SOURCE'
#include <mpi.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  sleep(1000);
  return MPI_Finalize();
}
SOURCE
if [ -n "${CONTROL:-}" ]; then compile_scaled_model; else compile_program program.c model; fi
metacomm run --quiet --output out --workers 2 -- ./model 5000 1 200 > run.log 2>&1 &
wait_until $hang_timeout has_status out "status['state'] == 'running'" || report_setup_error "the job has not started"

metacomm pause out > pause.log 2>&1 || report_pass "pause is refused: $(cat pause.log)"
wait_until $hang_timeout has_status out "status['state'] == 'paused'" && report_pass "the job is paused"
report_failure "pause has status 0 ($(cut -d: -f1 pause.log)), and the state is $(query_status out "status['state']")"
