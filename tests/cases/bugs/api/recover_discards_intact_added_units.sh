#!/bin/bash
# A calibration calls mc_add_units for each result. Trial 1 is long, and still runs when the job is cancelled. The user
# gives `recover`, as docs/takeover.md advises when a replica is gone for good, and resumes. No record of the log is
# lost or damaged.
# Expected: every result that was saved before the resume is kept.
# CONTROL=1 resumes without `recover`.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <sys/random.h>
#include <unistd.h>
static int trial_count = 4;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  do usleep(50000); while (unit_id == 1 && access("may_end", F_OK) != 0);
  return getrandom(result, sizeof(uint64_t), 0) < 0; /* Identifies the execution. */
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  return trial_count == 400 ? 0 : (++trial_count, mc_add_units(1));
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){
      .unit_count = trial_count, .result_type = MPI_UINT64_T, .compute_result = compute_result, .handle_result = handle_result});
}
C
compile_program model.c model
start_job() {
  timeout -k 5 $hang_timeout metacomm run --quiet --workers 4 --output out -- ./model > stdout 2> stderr &
  run_pid=$!
}
list_saved_results() { metacomm export out 2> /dev/null | grep ',saved,' | sort; }
start_job
wait_for_saved_count out 60
metacomm cancel out > /dev/null 2>&1 || report_setup_error "cancel failed"
wait $run_pid
list_saved_results > earlier_results
[ -n "${CONTROL:-}" ] || metacomm recover out > /dev/null 2>&1 || report_setup_error "recover failed"
start_job
if [ -n "${KILLS_MASTER:-}" ]; then
  wait_for_saved_count out 150
  list_saved_results > earlier_results
  kill_master out
  wait_for_saved_count out 250
fi
wait_until $hang_timeout has_status out "status['state'] == 'running'" || report_setup_error "the job does not resume: $(tail -n 1 stderr)"
touch may_end
wait $run_pid
exit_status=$?

replaced_count=$(list_saved_results | comm -13 - earlier_results | wc -l)
summary="exit status $exit_status; $replaced_count of $(wc -l < earlier_results) saved results were replaced"
((replaced_count == 0)) || report_failure "$summary"
((exit_status == 0)) || report_setup_error "$summary: $(tail -n 1 stderr)"
report_pass "$summary"
