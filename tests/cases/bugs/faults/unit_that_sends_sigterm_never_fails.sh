#!/bin/bash
# One unit of a C program runs a shell script that fails, and whose EXIT trap is the common `kill 0`. That sends SIGTERM
# to the worker's process group. The unit returns a failure. raise(SIGTERM) in the unit has the same effect.
# Expected: the unit fails after at most about 12 attempts, and the job ends with status 1.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'SOURCE'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static const char* child_script;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(150000);
  if (unit_id != 3) return 0;
  FILE* file = fopen("starts", "a");
  fputs("3\n", file);
  fclose(file);
  return system(child_script) == 0 ? 0 : mc_set_failure_message("the script has failed");
}
int main(int argument_count, char** arguments) {
  child_script = arguments[1];
  /* `kill 0` must reach no process outside this one's own group. */
  if (getpgrp() != getpid() && setpgid(0, 0) != 0) return 2;
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 8, .result_type = MPI_INT, .compute_result = compute_result});
}
SOURCE
compile_program model.c model
child_script="trap 'kill 0' EXIT; false"
((${CONTROL:-0})) && child_script=false
touch starts
metacomm run --quiet --workers 2 --output out -- ./model "$child_script" 2> stderr &
run_pid=$!
has_ended_or_looped() { ! is_job_running $run_pid || (($(wc -l < starts) >= 100)); }
wait_until $hang_timeout has_ended_or_looped || report_setup_error "only $(wc -l < starts) attempts within $hang_timeout s"

summary="unit 3 ran $(wc -l < starts) times;"
summary+=" $(query_status out "'state {state}, saved_count {saved_count}, failed_count {failed_count}'.format(**status)")"
is_job_running $run_pid && report_failure "$summary"
wait $run_pid
(($? == 1)) || report_setup_error "unexpected end: $summary"
report_pass "$summary"
