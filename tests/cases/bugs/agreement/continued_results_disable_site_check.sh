#!/bin/bash
# Two units run at two sites, and each is continued from a checkpoint after its worker was killed. One site's build has
# another constant, which gives a 10% higher value.
# Expected: every result is that of the master's build, or the job has a nonzero status.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int step = 0;
  mc_load_checkpoint(&step, MPI_INT);
  while (step < 40) {
    usleep(100000);
    ++step;
    mc_save_checkpoint(&step, MPI_INT);
    FILE* log = step == 20 ? fopen("worker_pids", "a") : NULL;
    if (log) fprintf(log, "%d\n", getpid()), fclose(log);
  }
  *(double*)result = STORAGE;
  return 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 2, .result_type = MPI_DOUBLE, .compute_result = compute_result});
}
C
compile_program model.c model -DSTORAGE=10.5
compile_program model.c away_model -DSTORAGE=11.55
write_ssh_site "program = [\"$PWD/away_model\"]"
sed -i '1i checkpoint_interval = "300ms"' sites.toml
: > worker_pids
start_job --config sites.toml -- ./model
has_two_workers() { (($(sort -u worker_pids | wc -l) >= 2)); }
wait_until $hang_timeout has_two_workers || report_setup_error "two workers have not begun their units"
is_control || kill -KILL $(sort -u worker_pids)
wait_for_job
report_job_outcome '$3 == 10.5' "come from the other site's build"
