#!/bin/bash
# A linked model blocks SIGUSR1, and has a thread that waits for it and then ends the time loop. The observer is off. The
# worker gets SIGUSR1, as from Slurm's --signal=USR1@300.
# Expected: every saved result has all 20 days.
# CONTROL=1 keeps the observer on.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <pthread.h>
#include <signal.h>
#include <unistd.h>
static _Atomic int is_stop_requested;
static sigset_t signals;
static void* wait_for_signal(void* argument) {
  is_stop_requested = sigwait(&signals, &(int){0}) == 0;
  return NULL;
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int* day = result;
  while (unit_id == 29 && access(BARRIER_PATH, F_OK) != 0) usleep(15000);
  while (*day < 20 && !is_stop_requested) usleep(15000), ++*day;
  return 0;
}
int main(void) {
  sigaddset(&signals, SIGTERM), sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  pthread_create(&(pthread_t){0}, NULL, wait_for_signal, NULL);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 30, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model -pthread "-DBARRIER_PATH=\"$barrier_path\""
write_local_site 1 "$(is_control || format_unobserved false)"
start_job --config sites.toml -- ./model
wait_for_saved_count out 2
kill -s USR1 "$(list_pids out "process['role'] == 'worker'")" ||
  report_setup_error "the worker does not run"
release_barrier
wait_for_job
report_job_outcome '$3 == 20' "have fewer than 20 days"
