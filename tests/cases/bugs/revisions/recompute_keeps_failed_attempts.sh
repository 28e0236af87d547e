#!/bin/bash
# A long unit has failed twice with a wrong model, and its third attempt runs. The user cancels the job, corrects the
# model, lowers max_attempts to 2, and gives --recompute. There is no fault.
# Expected: the corrected model computes the unit, and the status is 0.
# CONTROL=1 cancels the job during the unit's first attempt.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(50000);
  if (IS_CORRECTED || unit_id != 5) return 0;
  FILE* file = fopen("starts", "a");
  fputs("\n", file);
  const long attempt_count = ftell(file);
  fclose(file);
  if (attempt_count > FAILURE_COUNT) sleep(1000);
  return mc_set_failure_message("the solver diverged");
}
int main(void) { return mc_run_ensemble(&(mc_ensemble){.unit_count = 100, .result_type = MPI_INT, .compute_result = compute_result}); }
C
failure_count=$((${CONTROL:-0} ? 0 : 2))
compile_program model.c model -DIS_CORRECTED=0 -DFAILURE_COUNT=$failure_count
printf '[[site]]\nname = "lab"\nworkers = 2\n' > sites.toml
touch starts
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out -- ./model > stdout 2> stderr &
run_pid=$!
has_long_attempt() { (($(wc -l < starts) > failure_count)); }
wait_until $hang_timeout has_long_attempt || report_setup_error "the long attempt did not start"
wait_for_saved_count out 90
metacomm cancel out > /dev/null 2>&1 || report_setup_error "cancel failed"
wait $run_pid

compile_program model.c model -DIS_CORRECTED=1 -DFAILURE_COUNT=0
sed -i '1i max_attempts = 2' sites.toml
resume_job $hang_timeout --config sites.toml --recompute -- ./model
summary="exit status $exit_status, with $(count_saved_rows out) of 100 results $(metacomm export out --status failed 2> /dev/null | tail -n +2)"
((exit_status == 0)) && report_pass "$summary"
((exit_status == 1)) || report_setup_error "$summary"
report_failure "$summary"
