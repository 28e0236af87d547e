#!/bin/bash
# Promise: the status says why a live job saves nothing.
# Trigger: a resume of 1,500 saved units whose make_input takes 10 ms, so that the site has no inputs in reserve.
# In the resume it takes 250 ms, so that the audit of those inputs outlasts hang_timeout.
# Expected: during the audit, 100 new units are saved, or the status has a message or a warning.
# CONTROL=1 resumes after 50 saved units.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <unistd.h>
static int make_input(uint64_t unit_id, void* input, void* context) {
  usleep(access(BARRIER_PATH, F_OK) == 0 ? 250000 : 10000);
  return *(uint64_t*)input = unit_id, 0;
}
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) { return *(uint64_t*)output = unit_id, 0; }
int main(void) {
  mc_ensemble ensemble = {.unit_count = 100000, .input_type = MPI_UINT64_T, .result_type = MPI_UINT64_T,
                          .make_input = make_input, .compute_result = compute_result};
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
start_job --workers 2 -- ./model
wait_until $hang_timeout has_status out "status['saved_count'] >= $(is_control && echo 50 || echo 1500)" || report_setup_error "the first run is too slow"
metacomm cancel out > /dev/null && wait_for_job
saved_count=$(query_status out "status['saved_count']")
release_barrier
start_job --workers 2 -- ./model
wait_until $hang_timeout has_status out "status['state'] == 'running'" || report_setup_error "the resume has not started"
# The message of the state `stalled` does not count: it comes only after a minute, and does not name the audit.
wait_until $hang_timeout has_status out "status['saved_count'] > $saved_count + 100 or \
  status['state'] == 'running' and (status['message'] or status['warnings'])" &&
  report_pass "the resume of $saved_count units has progress or a notice"
report_failure "the resume of $saved_count units has saved under 100 more in $hang_timeout s, without a message"
