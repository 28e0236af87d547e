#!/bin/bash
# A site has a soft limit on processor time (ulimit -S -t), and unit 3 loops forever. The program has the SIGXCPU handler
# that gfortran's runtime gives every program: it prints a backtrace, and raises the signal again.
# Expected: unit 3 fails after max_attempts executions, and the job ends with status 1.
# CONTROL=1 leaves out the handler.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
static void raise_again(int signal_number) { signal(signal_number, SIG_DFL), raise(signal_number); }
static int compute_result(uint64_t unit_id, const void* input, void* result, void* log_path) {
  FILE* log = fopen(log_path, "a");
  if (!log || fprintf(log, "%d\n", (int)unit_id) < 0 || fclose(log) != 0) return 1;
  for (volatile int is_looping = unit_id == 3; is_looping;) {}
  return 0;
}
int main(int argc, char** argv) {
  if (!IS_CONTROL) signal(SIGXCPU, raise_again);
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = 6, .result_type = MPI_INT, .compute_result = compute_result, .context = argv[1]});
}
C
compile_program model.c model "-DIS_CONTROL=${CONTROL:-0}"
write_local_site 1
echo 'command_prefix = ["prlimit", "--cpu=1:", "--core=0"]' >> sites.toml
touch executions.log
start_job --config sites.toml -- ./model "$PWD/executions.log"
count_executions() { grep -cx 3 executions.log; }
has_ended_or_repeated() { ! is_job_running $job_pid || (($(count_executions) > 6)); }
wait_until $hang_timeout has_ended_or_repeated
(($(count_executions) <= 6)) || report_failure "unit 3 has not failed after $(count_executions) executions"
wait_for_job
((exit_status == 1)) || report_setup_error "the run has exit status $exit_status"
report_pass "unit 3 has failed after $(count_executions) executions"
