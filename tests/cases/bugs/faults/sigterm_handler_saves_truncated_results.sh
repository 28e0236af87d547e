#!/bin/bash
# A model has its own SIGTERM handler, which sets a flag that ends its time loop cleanly, as many do for batch systems.
# The user cancels the job and resumes it. There is no fault.
# Expected: every saved result has all 20 days.
# CONTROL=1 installs no handler.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
static volatile sig_atomic_t is_stop_requested;
static void request_stop(int signal_number) { is_stop_requested = 1; }
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int* day = result;
  while (unit_id == 59 && access(BARRIER_PATH, F_OK) != 0) usleep(20000);
  while (*day < 20 && !is_stop_requested) usleep(20000), ++*day;
  return 0;
}
int main(int argument_count, char** arguments) {
  if (!atoi(arguments[1])) signal(SIGTERM, request_stop);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 60, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
timeout -k 5 $hang_timeout metacomm run --quiet --workers 3 --output out -- ./model "${CONTROL:-0}" > stdout 2> stderr &
run_pid=$!
wait_for_saved_count out 3
if [ -n "${SIGNALS_WORKER:-}" ]; then
  kill -TERM $(list_pids out "process['role'] == 'worker' and process['rank'] == 1") || report_setup_error "rank 1 does not run"
else
  metacomm cancel out > /dev/null 2>&1 || report_setup_error "cancel failed"
fi
release_barrier
wait $run_pid
resume_job $hang_timeout --workers 3 -- ./model "${CONTROL:-0}"

truncated_count=$(count_saved_rows out '$3 != 20')
summary="exit status $exit_status; $truncated_count of $(count_saved_rows out) saved results have fewer than 20 days"
((truncated_count == 0)) || report_failure "$summary"
((exit_status == 0)) || report_setup_error "$summary: $(tail -n 1 stderr)"
report_pass "$summary"
