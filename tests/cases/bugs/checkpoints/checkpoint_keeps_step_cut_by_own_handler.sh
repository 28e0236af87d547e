#!/bin/bash
# A linked model's SIGTERM handler sets a flag that ends its solver's loop. The unit saves a checkpoint after each day, as in
# docs/checkpoints.md, and reports a failure if the flag is set. Its worker gets one SIGTERM.
# Expected: nothing that was computed after the handler is used, so every result has 4 days of 25 steps.
# CONTROL=1 saves no checkpoints.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static volatile sig_atomic_t is_stop_requested;
static int is_control;
static MPI_Datatype state_type;
typedef struct { int day, step_count; } State;
static void request_stop(int signal_number) { is_stop_requested = 1; }
static void advance_day(State* state) {
  for (int step = 0; step < 25 && !is_stop_requested; ++step) {
    if (++state->step_count != 30) continue;
    FILE* file = fopen("pids", "a");
    fprintf(file, "%d\n", getpid());
    fclose(file);
    while (access("may_continue", F_OK) != 0) usleep(20000);
  }
  ++state->day;
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  State state = {0};
  mc_load_checkpoint(&state, state_type);
  while (state.day < 4 && !is_stop_requested) {
    advance_day(&state);
    if (!is_control) mc_save_checkpoint(&state, state_type);
  }
  *(int*)result = state.step_count;
  return is_stop_requested ? mc_set_failure_message("interrupted") : 0;
}
int main(int argument_count, char** arguments) {
  is_control = atoi(arguments[1]);
  signal(SIGTERM, request_stop);
  mc_create_record_type(sizeof(State), &(mc_field){"counts", 0, MPI_INT, 2}, 1, &state_type);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 3, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model
timeout -k 5 $hang_timeout metacomm run --quiet --workers 1 --output out -- ./model "${CONTROL:-0}" > stdout 2> stderr &
run_pid=$!
wait_until $hang_timeout test -s pids || report_setup_error "no unit has started"
kill -TERM "$(head -n 1 pids)"
touch may_continue
wait $run_pid || report_setup_error "the run has exit status $?: $(tail -n 1 stderr)"

step_counts=$(metacomm export out 2> /dev/null | awk -F, 'NR > 1 { print $3 }' | xargs)
[ "$step_counts" = "100 100 100" ] && report_pass "every result has 100 steps"
report_failure "exit status 0, and the saved results have $step_counts steps"
