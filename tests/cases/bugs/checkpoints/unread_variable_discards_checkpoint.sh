#!/bin/bash
# A batch script exports ALLOCATION_START, which the model does not read. A member has saved checkpoints when the first
# allocation ends, and the job is resumed in a second one.
# Expected: the member continues from its checkpoint.
# CONTROL=1 gives the variable the same value both times.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int step = 0;
  mc_load_checkpoint(&step, MPI_INT);
  *(int*)result = step;
  while (access(BARRIER_PATH, F_OK) != 0) {
    usleep(100000), ++step, mc_save_checkpoint(&step, MPI_INT);
    FILE* log = fopen("steps.log", "a");
    if (!log || fprintf(log, "%d\n", step) < 0 || fclose(log) != 0) return 1;
  }
  return 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 1, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
write_local_site 1 'checkpoint_interval = "300ms"'
ALLOCATION_START=08:00 start_job --config sites.toml -- ./model
wait_until $hang_timeout grep -qsx 40 steps.log || report_setup_error "the member has not reached step 40 within $hang_timeout s"
cancel_job_after 0
release_barrier
ALLOCATION_START=$(is_control && echo 08:00 || echo 20:00) resume_job $hang_timeout --config sites.toml -- ./model
require_success "the resume"
report_job_outcome '$3 > 0' "were computed again from step 0"
