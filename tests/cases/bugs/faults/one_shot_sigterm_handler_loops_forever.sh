#!/bin/bash
# A C program installs a SIGTERM handler with SA_RESETHAND, which cleans up and raises the signal again to terminate the
# process. Its only worker gets one SIGTERM.
# Expected: the handler runs once, the worker is restarted, and the job completes.
# CONTROL=1 resets the disposition inside the handler instead.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
static int is_control;
static void terminate_process(int signal_number) {
  if (is_control) signal(signal_number, SIG_DFL);
  raise(signal_number);
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) { return usleep(100000), 0; }
int main(int argument_count, char** arguments) {
  is_control = atoi(arguments[1]);
  sigaction(SIGTERM, &(struct sigaction){.sa_handler = terminate_process, .sa_flags = is_control ? 0 : SA_RESETHAND}, NULL);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 100000, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model
metacomm run --quiet --workers 1 --output out -- ./model "${CONTROL:-0}" > stdout 2> stderr &
wait_for_saved_count out 3
worker_pid=$(list_pids out "process['role'] == 'worker'")
kill -TERM "$worker_pid" || report_setup_error "the job has no worker"
expected_count=$(query_status out "status['saved_count'] + 30")
wait_until $hang_timeout has_status out "status['saved_count'] >= $expected_count" && report_pass "the job continues"
cpu_time=$(ps -o time= -p "$worker_pid") || report_setup_error "the worker has ended, but the job does not continue"
kill -KILL "$worker_pid"
report_failure "the job has not advanced for $hang_timeout s; the terminated worker still runs, with a processor time of $cpu_time"
