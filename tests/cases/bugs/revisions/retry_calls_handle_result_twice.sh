#!/bin/bash
# Unit 1 of 100 fails. The cause is repaired, and `metacomm retry` is given while the job runs. The program counts the
# calls of handle_result, as it would to write its summary after the last unit.
# Expected: the master that ends the job has 100 calls, one for each unit.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/held_units.sh"

cat > model.c <<'SOURCE'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int call_count;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(200000);
  while (unit_id == 99 && access(HOLD_PATH, F_OK) == 0) usleep(10000);
  return unit_id == 1 && access("is_repaired", F_OK) != 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  ++call_count;
  return 0;
}
int main(void) {
  const int status = mc_run_ensemble(&(mc_ensemble){
      .unit_count = 100, .result_type = MPI_INT, .compute_result = compute_result, .handle_result = handle_result});
  printf("%d\n", call_count);
  return status;
}
SOURCE
compile_program model.c model "-DHOLD_PATH=\"$hold_path\""
hold_units
timeout $hang_timeout metacomm run --quiet --workers 2 --output out -- ./model > stdout 2> stderr &
run_pid=$!
wait_until $hang_timeout has_status out "status['failed_count'] == 1 and status['state'] == 'running'" ||
  report_setup_error "unit 1 did not fail while the job was running"
if ((!${CONTROL:-0})); then
  touch is_repaired
  metacomm retry out > /dev/null || report_setup_error "retry has failed"
fi
release_units
wait $run_pid
exit_status=$?

call_count=$(tail -1 stdout)
summary="exit status $exit_status; the last master had ${call_count:-no} calls of handle_result for 100 units"
((exit_status <= 1)) || report_setup_error "$summary"
((call_count == 100)) && report_pass "$summary"
report_failure "$summary"
