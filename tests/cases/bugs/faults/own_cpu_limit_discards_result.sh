#!/bin/bash
# Each unit gives its solver a budget of processor time with setrlimit, and its SIGXCPU handler ends the iteration. Unit 3
# does not converge, and returns -1 after its budget.
# Expected: the job ends with 6 saved results, and unit 3 runs at most 3 times.
# CONTROL=1 sets the budget with setitimer, whose signal is SIGPROF.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>
static volatile sig_atomic_t is_budget_spent;
static void end_iteration(int signal_number) { is_budget_spent = 1; }
static void set_budget(int seconds) {
  if (USES_TIMER) setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {seconds}}, NULL);
  else setrlimit(RLIMIT_CPU, &(struct rlimit){seconds ? clock() / CLOCKS_PER_SEC + seconds : RLIM_INFINITY, RLIM_INFINITY});
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* log_path) {
  is_budget_spent = 0;
  set_budget(1);
  while (unit_id == 3 && !is_budget_spent) {}
  set_budget(0);
  *(int*)result = unit_id == 3 ? -1 : 1;
  FILE* log = fopen(log_path, "a");
  return !log || fprintf(log, "%d\n", (int)unit_id) < 0 || fclose(log) != 0;
}
int main(int argc, char** argv) {
  signal(USES_TIMER ? SIGPROF : SIGXCPU, end_iteration);
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = 6, .result_type = MPI_INT, .compute_result = compute_result, .context = argv[1]});
}
C
compile_program model.c model "-DUSES_TIMER=${CONTROL:-0}"
touch executions.log
start_job --workers 1 -- ./model "$PWD/executions.log"
count_executions() { grep -cx 3 executions.log; }
has_ended_or_repeated() { ! is_job_running $job_pid || (($(count_executions) > 5)); }
wait_until $hang_timeout has_ended_or_repeated
(($(count_executions) <= 3)) ||
  report_failure "unit 3 has returned its result $(count_executions) times, and $(count_saved_rows out) of 6 results are saved"
wait_for_job
require_success "the run"
report_pass "$(count_saved_rows out) results are saved"
