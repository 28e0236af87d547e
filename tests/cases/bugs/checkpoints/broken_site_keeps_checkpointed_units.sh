#!/bin/bash
# Units save checkpoints. The scratch disk of site b then fills up and stays full, so that its workers are quarantined.
# Expected: site a computes the units of site b, and the job ends with status 0.
# CONTROL=1 saves no checkpoints.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <errno.h>
#include <metacomm.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static const char* barrier_path;
static int is_control;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int step = 0;
  mc_load_checkpoint(&step, MPI_INT);
  while (usleep(100000), access(barrier_path, F_OK) != 0) {
    ++step;
    if (!is_control) mc_save_checkpoint(&step, MPI_INT);
  }
  return strcmp(getenv("METACOMM_SITE"), "b") == 0 ? mc_set_failure_message(strerror(ENOSPC)) : 0;
}
int main(int argument_count, char** arguments) {
  barrier_path = arguments[1], is_control = atoi(arguments[2]);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 30, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model
{ echo 'checkpoint_interval = "300ms"'; printf '[[site]]\nname = "%s"\nworkers = 2\n' a b; } > sites.toml
# The observer ignores paths below /proc.
barrier_path=/proc/$$/cwd/barrier
metacomm run --quiet --config sites.toml --output out -- ./model $barrier_path "${CONTROL:-0}" 2> stderr &
wait_until $hang_timeout has_status out "sum(unit['age_seconds'] > 6 for unit in status['running_units']) == 4" ||
  report_setup_error "four units have not run for 6 s: $(query_status out "status['running_units']")"
touch $barrier_path
wait_until $hang_timeout has_status out "status['state'] == 'complete'" && report_pass "the job is complete"
report_failure "$(query_status out "status['saved_count'], 'of 30 units are saved; the job is', status['state'], status['message']")"
