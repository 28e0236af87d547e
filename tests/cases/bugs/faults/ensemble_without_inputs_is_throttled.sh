#!/bin/bash
# Promise: make_input may be omitted if the unit id is enough.
# Trigger: 20 million trivial units without make_input, at a site with a round trip of 40 ms.
# Expected: the job ends, which takes about 10 s. With leases of a few hundred units it takes 1,000 s, so hang_timeout expires.
# CONTROL=1 gives each unit an input of 8 bytes.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
static int make_input(uint64_t unit_id, void* input, void* context) { return *(uint64_t*)input = unit_id, 0; }
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) { return *(uint8_t*)output = unit_id, 0; }
int main(int argc, char** argv) {
  mc_ensemble ensemble = {.unit_count = 20000000, .result_type = MPI_UINT8_T, .compute_result = compute_result};
  if (argv[1][0] == 'y') ensemble.input_type = MPI_UINT64_T, ensemble.make_input = make_input;
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
printf '[[site]]\nname = "%s"\nworkers = %d\n' home 0 far 2 > sites.toml
printf '[[link]]\nsites = ["home", "far"]\nemulate = { delay = "20ms" }\n' >> sites.toml
run_job $hang_timeout --config sites.toml -- ./model "$(is_control && echo yes || echo no)"
summary="exit status $exit_status with $(query_status out "status['saved_count']") of 20000000 results after $elapsed_ms ms"
((exit_status == 0)) && report_pass "$summary"
report_failure "$summary"
