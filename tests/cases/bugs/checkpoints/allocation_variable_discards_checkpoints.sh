#!/bin/bash
# `metacomm run` is started in successive allocations of a batch system that sets JOB_ID, as Grid Engine does. A member
# of 10 s saves checkpoints, and each allocation ends after 4 s of it. The model does not read JOB_ID.
# Expected: the member is saved within six allocations.
# CONTROL=1 names the variable PBS_JOBID.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int step = 0;
  mc_load_checkpoint(&step, MPI_INT);
  FILE* log = fopen("first_steps", "a");
  fprintf(log, "%d\n", step);
  fclose(log);
  while (step < 100) usleep(100000), ++step, mc_save_checkpoint(&step, MPI_INT);
  *(int*)result = step;
  return 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 1, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model
write_local_site 1 'checkpoint_interval = "300ms"'
: > first_steps
has_started() { (($(wc -l < first_steps) >= $1)); }
for allocation in 1 2 3 4 5 6; do
  export "$(is_control && echo PBS_JOBID || echo JOB_ID)=$((52000 + allocation))"
  start_job --config sites.toml -- ./model
  wait_until $hang_timeout has_started $allocation || report_setup_error "the member has not started in allocation $allocation"
  sleep 4
  metacomm cancel out > /dev/null 2>&1
  wait_for_job
  (($(count_saved_rows out) == 1)) && report_pass "the member was saved in allocation $allocation"
done
report_failure "the member is not saved after six allocations; its attempts began at the steps $(xargs < first_steps)"
