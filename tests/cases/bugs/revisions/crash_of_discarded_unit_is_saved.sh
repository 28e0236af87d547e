#!/bin/bash
# A calibration has two rounds of one unit. Unit 0 returns a bad value once, from which unit 1 gets an input that makes
# it crash after 8 s. Meanwhile unit 0 is retried, which discards round 2. max_attempts is 1.
# Expected: both units run again and are saved, and the job ends with status 0.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/held_units.sh"

cat > model.c <<'SOURCE'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int estimate, crashes;
static int make_input(uint64_t unit_id, void* input, void* context) {
  *(int*)input = unit_id == 0 ? 0 : estimate;
  return 0;
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  FILE* file = fopen("starts", "a");
  fprintf(file, "unit %d input %d\n", (int)unit_id, *(const int*)input);
  fclose(file);
  if (*(const int*)input < 0) {
    sleep(8);
    while (access(HOLD_PATH, F_OK) == 0) usleep(10000);
    if (crashes) abort();
    return 1;
  }
  *(int*)result = access("/proc/self/cwd/is_repaired", F_OK) == 0 ? 1 : -1;
  return 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  if (unit_id == 0 && status == MC_SUCCESS) estimate = *(const int*)result;
  return 0;
}
static int plan_next_round(uint64_t unit_count, uint64_t* added_count, void* context) {
  *added_count = unit_count == 1;
  return 0;
}
int main(int argument_count, char** arguments) {
  crashes = atoi(arguments[1]);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 1, .input_type = MPI_INT, .result_type = MPI_INT,
                                        .make_input = make_input, .compute_result = compute_result,
                                        .handle_result = handle_result, .plan_next_round = plan_next_round});
}
SOURCE
compile_program model.c model "-DHOLD_PATH=\"$hold_path\""
hold_units
printf 'max_attempts = 1\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
touch starts
timeout $hang_timeout metacomm run --quiet --config sites.toml --output out -- ./model $((1 - ${CONTROL:-0})) 2> stderr &
run_pid=$!
wait_until $hang_timeout grep -q 'unit 1 input -1' starts || report_setup_error "unit 1 did not start"
touch is_repaired
metacomm retry out --units 0 --yes > /dev/null || report_setup_error "retry has failed"
release_units
wait $run_pid
exit_status=$?

summary="exit status $exit_status; executions: $(paste -sd , starts); $(metacomm export out 2> /dev/null | tail -1)"
((exit_status == 0 && $(count_saved_rows out) == 2)) && report_pass "$summary"
report_failure "$summary"
