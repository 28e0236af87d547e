#!/bin/bash
# A program finds its model library through LD_LIBRARY_PATH=lib, and begins by changing into its case directory. The job
# is cancelled, the library is rebuilt with another scale, and the same command is repeated. There is no fault.
# Expected: status 2, and no result of the new library.
# CONTROL=1 does not change the directory.
source "$(dirname "$0")/../../lib/common.sh"

mkdir lib case
build_library() {
  echo "int scale_value(int value) { return $1 * value; }" > scale.c
  cc -shared -fPIC scale.c -o lib/libscale.so || report_setup_error "scale.c does not compile"
}
cat > model.c <<'C'
#include <metacomm.h>
#include <unistd.h>
int scale_value(int value);
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  do usleep(20000); while (unit_id >= 50 && access("has_resumed", F_OK) != 0);
  return *(int*)result = scale_value(unit_id + 1), 0;
}
int main(int argument_count, char** arguments) {
  if (chdir(arguments[1]) != 0) return 2;
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 100, .result_type = MPI_INT, .compute_result = compute_result});
}
C
build_library 1
compile_program model.c model -Llib -lscale
export LD_LIBRARY_PATH=lib${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}
directory=$([ -n "${CONTROL:-}" ] && echo . || echo case)
timeout -k 5 $hang_timeout metacomm run --quiet --workers 2 --output out -- ./model "$directory" > stdout 2> stderr &
run_pid=$!
wait_for_saved_count out 20
metacomm cancel out > /dev/null 2>&1 || report_setup_error "cancel failed"
wait $run_pid
build_library 2
touch "$directory/has_resumed"
resume_job $hang_timeout --workers 2 -- ./model "$directory"

summary="exit status $exit_status, with $(count_correct_values out 1) results of the old library and $(count_correct_values out 2) of the new"
((exit_status == 2 && $(count_correct_values out 2) == 0)) && report_pass "$summary"
report_failure "$summary"
