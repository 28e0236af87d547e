#!/bin/bash
# Promise: a shared input directory may have 100,000 files; Z5, a type may have 64 dimensions.
# Expected: neither is refused.
# CONTROL=1 uses 99,999 files and 62 dimensions.
source "$(dirname "$0")/../../lib/common.sh"

file_count=$([ -n "${CONTROL:-}" ] && echo 99999 || echo 100000)
dimension_count=$([ -n "${CONTROL:-}" ] && echo 62 || echo 64)
findings=""

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) { return 0; }
int main(int argc, char** argv) {
  const mc_field field = {"values", 0, MPI_DOUBLE, 2};
  mc_ensemble ensemble = {.unit_count = 1, .compute_result = compute_result};
  size_t shape[64] = {2};
  for (int index = 1; index < 64; ++index) shape[index] = 1;
  mc_create_record_type(2 * sizeof(double), &field, 1, &ensemble.result_type);
  if (mc_set_field_shape(ensemble.result_type, "values", shape, atoi(argv[1])) != MC_SUCCESS) {
    fprintf(stderr, "%s\n", mc_get_last_error());
    return 2;
  }
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
run_job $hang_timeout --workers 1 -- ./model $dimension_count
[ $exit_status = 0 ] || findings+="$dimension_count dimensions: $(head -n 1 stderr); "

mkdir files
(cd files && seq $file_count | xargs touch)
printf 'scale\n1\n' > members.csv
# A refusal comes before the job starts, so a timeout counts as acceptance.
run_job 30 --workers 1 --table members.csv --shared-input files -- echo {scale}
[ $exit_status != 2 ] || findings+="$file_count files: $(head -n 1 stderr)"

[ -z "$findings" ] || report_failure "$findings"
report_pass "$file_count files and $dimension_count dimensions are accepted"
