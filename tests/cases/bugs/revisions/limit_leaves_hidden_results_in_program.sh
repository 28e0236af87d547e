#!/bin/bash
# A program sums its results in handle_result, and prints the count and the sum at its end. Once 150 of 2000 units are
# saved, the user decides on a design of 128 members with `metacomm limit`. There is no fault.
# Expected: the program's summary has the 128 units that the export has, as it has when the master restarts or `run` is repeated.
# CONTROL=1 gives the limit while fewer units than that are saved.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int handled_count, sum, first_waiting_unit;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  while (unit_id >= first_waiting_unit && (unit_id >= 128 || access("has_limit", F_OK) != 0)) usleep(20000);
  usleep(20000);
  return *(int*)result = unit_id, 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  return ++handled_count, sum += *(const int*)result, 0;
}
int main(int argument_count, char** arguments) {
  first_waiting_unit = atoi(arguments[1]);
  const int status = mc_run_ensemble(&(mc_ensemble){
      .unit_count = 2000, .result_type = MPI_INT, .compute_result = compute_result, .handle_result = handle_result});
  printf("%d units with the sum %d\n", handled_count, sum);
  return status;
}
C
compile_program model.c model
saved_count=$((${CONTROL:-0} ? 50 : 150))
printf 'order = "id"\n[[site]]\nname = "lab"\nworkers = 2\n' > sites.toml
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out -- ./model $((saved_count + 20)) > stdout 2> stderr &
run_pid=$!
wait_for_saved_count out $saved_count
metacomm limit out 128 > /dev/null 2>&1 || report_setup_error "limit failed"
touch has_limit
wait $run_pid
exit_status=$?
((exit_status == 0 && $(count_saved_rows out) == 128)) || report_setup_error "exit status $exit_status, with $(count_saved_rows out) results"

summary="the export has 128 units with the sum 8128, and the program has printed: $(tail -n 1 stdout)"
[ "$(tail -n 1 stdout)" = "128 units with the sum 8128" ] && report_pass "$summary"
report_failure "$summary"
