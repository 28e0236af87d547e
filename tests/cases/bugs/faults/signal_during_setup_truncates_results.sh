#!/bin/bash
# A linked model installs a handler that ends its time loop, and then loads its data before mc_run_ensemble. One worker gets
# SIGUSR1 meanwhile, as from Slurm's --signal=USR1@300.
# Expected: every saved result has all 20 days.
# CONTROL=1 sends SIGTERM.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static volatile sig_atomic_t is_stop_requested;
static void request_stop(int signal_number) { is_stop_requested = 1; }
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int* day = result;
  while (*day < 20 && !is_stop_requested) usleep(10000), ++*day;
  return 0;
}
int main(void) {
  signal(SIGTERM, request_stop), signal(SIGUSR1, request_stop);
  if (atoi(getenv("METACOMM_RANK")) == 1) {
    FILE* file = fopen(BARRIER_PATH ".pid", "w");
    if (!file || fprintf(file, "%d", getpid()) < 0 || fclose(file) != 0) return 1;
    while (access(BARRIER_PATH, F_OK) != 0) usleep(20000);
  }
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 12, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
start_job --workers 1 -- ./model
wait_until $hang_timeout test -s barrier.pid || report_setup_error "the worker has not started within $hang_timeout s"
kill -s "$(is_control && echo TERM || echo USR1)" "$(cat barrier.pid)"
release_barrier
wait_for_job
report_job_outcome '$3 == 20' "have fewer than 20 days"
