#!/bin/bash
# A model traps floating-point exceptions, as gfortran -ffpe-trap=invalid,zero,overflow does. Its own code raises none.
# The input of a unit is a variable-length array of storms, which is empty for every third unit. There is no fault.
# Expected: all 30 units are saved, with status 0.
# CONTROL=1 enables no traps.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#define _GNU_SOURCE
#include <fenv.h>
#include <metacomm.h>
#include <stdlib.h>
#include <unistd.h>
static double storms[] = {12.5, 30};
static int make_input(uint64_t unit_id, void* input, void* context) {
  *(mc_array*)input = (mc_array){storms, unit_id % 3};
  return 0;
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(200000);
  *(int*)result = ((const mc_array*)input)->length;
  return 0;
}
int main(int argument_count, char** arguments) {
  if (!atoi(arguments[1])) feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
  mc_ensemble ensemble = {.unit_count = 30, .result_type = MPI_INT, .make_input = make_input, .compute_result = compute_result};
  mc_create_record_type(sizeof(mc_array), &(mc_field){"storms", 0, MPI_DOUBLE, MC_VARIABLE_LENGTH}, 1, &ensemble.input_type);
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model -lm
ulimit -c 0
run_job $hang_timeout --workers 3 -- ./model "${CONTROL:-0}"
summary="exit status $exit_status, with $(count_saved_rows out) of 30 results"
grep -q 'signal 8' stderr && report_failure "$summary: $(grep 'signal 8' stderr | tail -1)"
((exit_status == 0)) || report_setup_error "$summary"
report_pass "$summary"
