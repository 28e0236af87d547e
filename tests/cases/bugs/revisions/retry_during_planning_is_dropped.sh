#!/bin/bash
# While plan_next_round of a C calibration runs, the user retries a saved unit of the round that has just ended.
# Expected: the unit is computed again, or `retry` fails or asks for --yes.
# CONTROL=1 gives the command with --yes.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'SOURCE'
#include <metacomm.h>
#include <stdio.h>
#include <sys/random.h>
#include <unistd.h>

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  return getrandom(result, 4, 0) != 4;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) { return 0; }

static int plan_next_round(uint64_t unit_count, uint64_t* added_unit_count, void* context) {
  if (unit_count > 4) return 0;
  fclose(fopen("is_planning", "w"));
  sleep(3);
  *added_unit_count = 4;
  return 0;
}

int main(void) {
  const mc_ensemble ensemble = {.unit_count = 4, .result_type = MPI_UINT32_T, .compute_result = compute_result,
                                .handle_result = handle_result, .plan_next_round = plan_next_round};
  return mc_run_ensemble(&ensemble);
}
SOURCE
compile_program model.c model
timeout -k 5 $hang_timeout metacomm run --quiet --workers 2 --output out -- ./model &
run_pid=$!
wait_until $hang_timeout test -e is_planning || report_setup_error "the first round has not ended"
result_before=$(metacomm export out --units 1 2> /dev/null | tail -1)
retry_output=$(metacomm retry out --units 1 ${CONTROL:+--yes} < /dev/null) || report_pass "retry has exit status $?"
wait $run_pid
exit_status=$?
result_after=$(metacomm export out --units 1 2> /dev/null | tail -1)
[ "$result_before" != "$result_after" ] && report_pass "unit 1 was computed again"
report_failure "retry has exit status 0 (${retry_output%%:*}), the run $exit_status, and unit 1 keeps its result"
