#!/bin/bash
# An ensemble's result is a struct in a field of MPI_BYTE. One site is a stand-in for ppc32, where the model stores its
# integer with the most significant byte first, as that hardware does. portable_bytes is not set.
# Expected: `handle_result` gets the right number or an error for every unit, or the job has a nonzero status.
# CONTROL=1 gives both sites the native ABI.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <arpa/inet.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
typedef struct { struct { uint32_t wet_cell_count; } state; } unit_result;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  const int is_big_endian = strcmp(getenv("METACOMM_SITE"), "legacy") == 0;
  usleep(50000);
  ((unit_result*)result)->state.wet_cell_count = is_big_endian ? htonl(unit_id + 1) : unit_id + 1;
  return 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  if (status == MC_SUCCESS && ((const unit_result*)result)->state.wet_cell_count != unit_id + 1) puts("wrong");
  return 0;
}
int main(void) {
  const mc_field fields[] = {{"state", 0, MPI_BYTE, sizeof(unit_result)}};
  mc_ensemble ensemble = {.unit_count = 100, .compute_result = compute_result, .handle_result = handle_result};
  if (mc_create_record_type(sizeof(unit_result), fields, 1, &ensemble.result_type) != MC_SUCCESS) return 2;
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
write_local_site 1
if is_control; then printf '[[site]]\nname = "campus"\nworkers = 1\n'; else printf '[[site]]\nname = "legacy"\nworkers = 1\nabi = "ppc32"\n'; fi >> sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 1 || exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
require_success "the run"
wrong_count=$(grep -c wrong stdout)
((wrong_count == 0)) && report_pass "handle_result got no wrong number"
report_failure "exit status 0; handle_result got $wrong_count of 100 numbers with swapped bytes"
