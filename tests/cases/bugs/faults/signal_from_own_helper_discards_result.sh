#!/bin/bash
# Each unit starts a helper under `timeout`, which gives it another process group. The helper sends SIGUSR1 to the unit
# when it is ready, and the unit has a handler for that.
# Expected: the job ends with 4 saved results.
# CONTROL=1 leaves out `timeout`.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static volatile sig_atomic_t is_helper_ready;
static void record_readiness(int signal_number) { is_helper_ready = 1; }
static int compute_result(uint64_t unit_id, const void* input, void* result, void* prefix) {
  char command[256];
  snprintf(command, sizeof command, "%s sh -c 'kill -USR1 %d; sleep 0.5; echo >> executions.log'", (char*)prefix, getpid());
  is_helper_ready = 0;
  return system(command) != 0 || !is_helper_ready;
}
int main(int argc, char** argv) {
  signal(SIGUSR1, record_readiness);
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = 4, .result_type = MPI_INT, .compute_result = compute_result, .context = argv[1]});
}
C
compile_program model.c model
touch executions.log
start_job --workers 2 -- ./model "$(is_control && echo env || echo timeout 60)"
has_ended_or_repeated() { ! is_job_running $job_pid || (($(wc -l < executions.log) > 12)); }
wait_until $hang_timeout has_ended_or_repeated
summary="$(count_saved_rows out) of 4 results are saved after $(wc -l < executions.log) successful executions"
(($(count_saved_rows out) == 4)) && report_pass "$summary"
report_failure "$summary"
