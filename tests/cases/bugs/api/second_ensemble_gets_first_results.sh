#!/bin/bash
# A program runs two ensembles in a row, a baseline and a scenario, with the same types and inputs and another
# compute_result. There is no fault. Neither metacomm.h nor docs/ensemble-api.md limits a program to one call.
# Expected: the second call computes the scenario (sum 51225), or returns an error.
# CONTROL=1 runs only the scenario.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
static int make_input(uint64_t unit_id, void* input, void* context) { return *(double*)input = unit_id, 0; }
static int compute_baseline(uint64_t unit_id, const void* input, void* result, void* context) {
  return *(double*)result = *(const double*)input, 0;
}
static int compute_scenario(uint64_t unit_id, const void* input, void* result, void* context) {
  return *(double*)result = *(const double*)input + 1000, 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  return *(double*)context += *(const double*)result, 0;
}
int main(int argument_count, char** arguments) {
  double sum = 0;
  mc_ensemble ensemble = {.unit_count = 50, .input_type = MPI_DOUBLE, .result_type = MPI_DOUBLE, .make_input = make_input,
                          .compute_result = compute_baseline, .handle_result = handle_result, .context = &sum};
  int status = atoi(arguments[1]) ? MC_SUCCESS : mc_run_ensemble(&ensemble);
  if (status != MC_SUCCESS) return status;
  sum = 0;
  ensemble.compute_result = compute_scenario;
  status = mc_run_ensemble(&ensemble);
  printf("%d %.0f\n", status, sum);
  return status;
}
C
compile_program model.c model
run_job $hang_timeout --workers 2 -- ./model "${CONTROL:-0}"
read -r call_status sum < <(tail -1 stdout) || report_setup_error "the scenario's call did not return; exit status $exit_status"
summary="the scenario's call returned $call_status with the sum $sum (expected 51225); exit status $exit_status"
((call_status != 0 || sum == 51225)) && report_pass "$summary"
report_failure "$summary"
