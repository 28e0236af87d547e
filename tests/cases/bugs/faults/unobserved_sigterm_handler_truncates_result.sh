#!/bin/bash
# With observe = false, a unit installs a SIGTERM handler that ends its time loop cleanly. Its worker gets SIGTERM on
# day 10, as at the end of an allocation.
# Expected: the saved result has all 20 days.
# CONTROL=1 sets observe = true.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t is_stop_requested;
static void request_stop(int signal_number) { is_stop_requested = 1; }
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int* day = result;
  signal(SIGTERM, request_stop);
  while (*day < 20 && !is_stop_requested) {
    if (++*day != 10) continue;
    FILE* file = fopen("worker_pids", "a");
    if (!file || fprintf(file, "%d\n", getpid()) < 0 || fclose(file) != 0) return 1;
    while (access(BARRIER_PATH, F_OK) != 0) usleep(20000);
  }
  return 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 1, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
write_local_site 1 "$(is_control || format_unobserved false)"
start_job --config sites.toml -- ./model
wait_until $hang_timeout test -s worker_pids && kill -TERM $(cat worker_pids) || report_setup_error "the unit does not run"
release_barrier
wait_for_job
report_job_outcome '$3 == 20' "have fewer than 20 days"
