#!/bin/bash
# A calibration has a round of one unit and a round of two. Unit 0 returns a bad value once, with which both later units
# never converge, and they occupy both workers. The user retries unit 0, which discards the second round.
# Expected: the discarded executions are ended, like copies that have lost, and the job completes.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'SOURCE'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int estimate, divergence_seconds;
static int make_input(uint64_t unit_id, void* input, void* context) {
  *(int*)input = unit_id == 0 ? 0 : estimate;
  return 0;
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  FILE* file = fopen("starts", "a");
  fprintf(file, "unit %d input %d\n", (int)unit_id, *(const int*)input);
  fclose(file);
  sleep(*(const int*)input < 0 ? divergence_seconds : 1);
  *(int*)result = access("/proc/self/cwd/is_repaired", F_OK) == 0 ? 1 : -1;
  return 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  if (unit_id == 0 && status == MC_SUCCESS) estimate = *(const int*)result;
  return 0;
}
static int plan_next_round(uint64_t unit_count, uint64_t* added_count, void* context) {
  *added_count = unit_count == 1 ? 2 : 0;
  return 0;
}
int main(int argument_count, char** arguments) {
  divergence_seconds = atoi(arguments[1]);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 1, .input_type = MPI_INT, .result_type = MPI_INT,
                                        .make_input = make_input, .compute_result = compute_result,
                                        .handle_result = handle_result, .plan_next_round = plan_next_round});
}
SOURCE
compile_program model.c model
touch starts
metacomm run --quiet --workers 2 --output out -- ./model $((${CONTROL:-0} ? 5 : 100000)) 2> stderr &
have_diverged() { (($(grep -c 'input -1' starts) >= 2)); }
wait_until $hang_timeout have_diverged || report_setup_error "the second round did not start"
touch is_repaired
metacomm retry out --units 0 --yes > /dev/null || report_setup_error "retry has failed"
wait_until $hang_timeout has_status out "status['state'] == 'complete'"

summary="$(query_status out "'state {state}, saved_count {saved_count} of {unit_count}'.format(**status)");"
summary+=" executions: $(paste -sd , starts)"
has_status out "status['state'] == 'complete'" && report_pass "$summary"
report_failure "$summary"
