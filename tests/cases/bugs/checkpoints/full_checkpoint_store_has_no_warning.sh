#!/bin/bash
# Promise: `metacomm status` warns about members that get no checkpoint.
# Trigger: 24 units with checkpoints of 20 MB, of which the store holds 11, while the stored ones keep the gateway busy.
# Expected: at least half of the status reports say that some units have no checkpoint.
# CONTROL=1 has a store that is too small for any checkpoint.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdlib.h>
#include <unistd.h>
enum { kWordCount = 2500000 };
static MPI_Datatype state_type;
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) {
  mc_array state = {calloc(kWordCount, 8), kWordCount};
  for (uint64_t* step = state.data; *step < 100000; ++*step) {
    usleep(100000);
    if (mc_is_checkpoint_due()) mc_save_checkpoint(&state, state_type);
  }
  return 0;
}
int main(void) {
  const mc_field field = {"words", 0, MPI_UINT64_T, MC_VARIABLE_LENGTH};
  mc_ensemble ensemble = {.unit_count = 24, .result_type = MPI_UINT8_T, .compute_result = compute_result};
  mc_create_record_type(sizeof(mc_array), &field, 1, &state_type);
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
write_local_site 24 'checkpoint_interval = "200ms"' "spool_size = \"$(is_control && echo 64MiB || echo 1GB)\""
echo 'gateways = 1' >> sites.toml
start_job --config sites.toml -- ./model
wait_until $hang_timeout has_status out "status['running_count'] == 24" || report_setup_error "the units have not started"
sleep 8
has_warning() { has_status out "'have no checkpoint' in str(status['warnings'])"; }
wait_until $hang_timeout has_warning || report_failure "no report says that some units have no checkpoint"
warning_count=0
for _ in {1..20}; do
  has_warning && ((++warning_count))
  sleep 0.5
done
stored_count=$(find out/gateways/*/checkpoints -type f -size +19M 2> /dev/null | wc -l)
((stored_count < 20)) || report_setup_error "the store has $stored_count checkpoints"
summary="$stored_count of 24 units have a checkpoint, and $warning_count of 20 reports say so; warnings: $(query_status out "status['warnings']")"
((warning_count >= 10)) && report_pass "$summary"
report_failure "$summary"
