#!/bin/bash
# Each of a C unit's five steps adds what a child process prints, and does not check that child's status. During step 3,
# the worker and its children get SIGTERM, as at the end of an allocation.
# Expected: the total is 50, as it is when the unit saves no checkpoints.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'SOURCE'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
static int saves_checkpoints;
static MPI_Datatype state_type;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int state[2] = {0, 0}; /* The step, and the total. */
  mc_load_checkpoint(state, state_type);
  while (state[0] < 5) {
    FILE* file = fopen("trace", "a");
    fprintf(file, "%d\n", ++state[0]);
    fclose(file);
    int flux = 0;
    FILE* child = popen("sleep 2 && echo 10", "r");
    if (fscanf(child, "%d", &flux) == 1) state[1] += flux;
    pclose(child);
    if (saves_checkpoints) mc_save_checkpoint(state, state_type);
  }
  *(int*)result = state[1];
  return 0;
}
int main(int argument_count, char** arguments) {
  saves_checkpoints = atoi(arguments[1]);
  mc_create_record_type(2 * sizeof(int), &(mc_field){"state", 0, MPI_INT, 2}, 1, &state_type);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 1, .result_type = MPI_INT, .compute_result = compute_result});
}
SOURCE
compile_program model.c model
touch trace
timeout $hang_timeout metacomm run --quiet --workers 1 --output out -- ./model $((1 - ${CONTROL:-0})) 2> stderr &
run_pid=$!
wait_until $hang_timeout grep -q 1 trace || report_setup_error "the unit did not start"
worker_pid=$(list_pids out "process['role'] == 'worker'")
wait_until $hang_timeout grep -q 3 trace || report_setup_error "the unit did not reach step 3"
sleep 0.5
list_process_tree() {
  local child_pid
  echo "$1"
  for child_pid in $(cat /proc/"$1"/task/*/children); do list_process_tree "$child_pid"; done
}
kill -TERM $(list_process_tree "$worker_pid")
wait $run_pid
exit_status=$?

total=$(metacomm export out 2> /dev/null | awk -F, '$2 == "saved" { print $3 }')
summary="exit status $exit_status, total ${total:-none} (expected 50); steps: $(paste -sd ' ' trace)"
[ -n "$total" ] || report_setup_error "$summary"
((total == 50)) && report_pass "$summary"
report_failure "$summary"
