#!/bin/bash
# Promise: make_input may be omitted if the unit id is enough.
# Trigger: 2 million trivial units without make_input.
# Expected: in the median of three alternating runs, they take at most three times as long as the same units with an input of 8 bytes, plus 2 s.
# CONTROL=1 gives both runs an input.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
static int make_input(uint64_t unit_id, void* input, void* context) { return *(uint64_t*)input = unit_id, 0; }
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) { return *(uint8_t*)output = unit_id, 0; }
int main(int argc, char** argv) {
  mc_ensemble ensemble = {.unit_count = 2000000, .result_type = MPI_UINT8_T, .compute_result = compute_result};
  if (argv[1][0] == 'y') ensemble.input_type = MPI_UINT64_T, ensemble.make_input = make_input;
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
reference_times=() times=()
for _ in 1 2 3; do
  run_job $hang_timeout --workers 2 -- ./model yes
  [ "$exit_status" = 0 ] || report_setup_error "the run with inputs has exit status $exit_status"
  reference_times+=("$elapsed_ms")
  run_job $hang_timeout --workers 2 -- ./model "$(is_control && echo yes || echo no)"
  [ "$exit_status" = 0 ] || report_failure "the second run has exit status $exit_status after $elapsed_ms ms"
  times+=("$elapsed_ms")
done
print_median() { printf '%s\n' "$@" | sort -n | sed -n 2p; }
summary="the second runs took ${times[*]} ms, and those with inputs ${reference_times[*]} ms"
(($(print_median "${times[@]}") <= 3 * $(print_median "${reference_times[@]}") + 2000)) && report_pass "$summary"
report_failure "$summary"
