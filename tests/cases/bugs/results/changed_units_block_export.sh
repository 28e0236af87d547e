#!/bin/bash
# A C program is corrected to spell a field's units "m3 s-1" in place of "m3/s". Two of its four units are computed
# again, with --accept-changes. The values do not change.
# Expected: the resume is refused, or the export has all four results.
# CONTROL=1 rebuilds the program with the same spelling.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
const int build_number = BUILD_NUMBER;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  *(double*)result = 2.0 * (unit_id + 1);
  return 0;
}
int main(void) {
  const mc_field fields[] = {{"flow", 0, MPI_DOUBLE, 1}};
  mc_ensemble ensemble = {.unit_count = 4, .compute_result = compute_result};
  if (mc_create_record_type(sizeof(double), fields, 1, &ensemble.result_type) != MC_SUCCESS ||
      mc_set_field_units(ensemble.result_type, "flow", FLOW_UNITS) != MC_SUCCESS) return 2;
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model -DBUILD_NUMBER=1 '-DFLOW_UNITS="m3/s"'
run_job $hang_timeout --workers 1 -- ./model
require_success "the first run"
metacomm retry out --units 2-3 > /dev/null 2>&1 || report_setup_error "retry has failed"
compile_program model.c model -DBUILD_NUMBER=2 "-DFLOW_UNITS=\"$(is_control && echo m3/s || echo m3 s-1)\""
resume_job $hang_timeout --workers 1 --accept-changes -- ./model
((exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
require_success "the resume"
metacomm verify out > /dev/null 2>&1 || report_setup_error "verify has failed"
correct_count=$(count_correct_values out 2)
((correct_count == 4)) && report_pass "the export has all 4 results"
report_failure "exit status 0, but the export has $correct_count of 4 results: $(metacomm export out 2>&1 > /dev/null | head -n 1)"
