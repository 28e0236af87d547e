#!/bin/bash
# Each unit counts 640 events into a variable-length histogram of 64 bins from mc_allocate, as with calloc. Before that
# it uses and frees a work array. There is no fault.
# Expected: every bin of every saved result is 10.
# CONTROL=1 clears the histogram with memset.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdlib.h>
#include <string.h>
static int clears_histogram;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  volatile double* depths = malloc(36 * sizeof(double));
  for (int index = 0; index < 36; ++index) depths[index] = 0.1 * (index + 1);
  free((void*)depths);
  int* counts = mc_allocate(64 * sizeof(int));
  if (clears_histogram) memset(counts, 0, 64 * sizeof(int));
  for (int event = 0; event < 640; ++event) ++counts[event % 64];
  *(mc_array*)result = (mc_array){counts, 64};
  return 0;
}
int main(int argument_count, char** arguments) {
  clears_histogram = atoi(arguments[1]);
  mc_ensemble ensemble = {.unit_count = 20, .compute_result = compute_result};
  mc_create_record_type(sizeof(mc_array), &(mc_field){"counts", 0, MPI_INT, MC_VARIABLE_LENGTH}, 1, &ensemble.result_type);
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
run_job $hang_timeout --workers 2 -- ./model "${CONTROL:-0}"
((exit_status == 0)) || report_setup_error "exit status $exit_status"
metacomm export out 2> /dev/null | grep ',saved,' | cut -d, -f3- > values
correct_count=$(grep -cE '^[^0-9]*(10[^0-9]+){63}10[^0-9]*$' values)
summary="$correct_count of 20 saved histograms are correct; the last is $(tail -1 values | cut -c1-60)"
((correct_count == 20)) && report_pass "$summary"
report_failure "$summary"
