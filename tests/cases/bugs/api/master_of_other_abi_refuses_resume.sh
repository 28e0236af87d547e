#!/bin/bash
# A job has a little-endian and a big-endian site. It is cancelled, and resumed with master_site set to the other site.
# The program, its arguments and the value of every input are unchanged. There is no fault.
# Expected: the resume completes the job, with status 0.
# CONTROL=1 gives both sites the same ABI.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <unistd.h>
static int make_input(uint64_t unit_id, void* input, void* context) { return *(double*)input = unit_id + 1, 0; }
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  do usleep(20000); while (unit_id == 199 && access("has_resumed", F_OK) != 0);
  return *(double*)result = *(const double*)input, 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){
      .unit_count = 200, .input_type = MPI_DOUBLE, .result_type = MPI_DOUBLE, .make_input = make_input, .compute_result = compute_result});
}
C
compile_program model.c model
write_sites() {
  printf 'master_site = "%s"\n[[site]]\nname = "lab"\nworkers = 2\nabi = "x86_64"\n[[site]]\nname = "legacy"\nworkers = 2\nabi = "%s"\n' \
    "$1" "$([ -n "${CONTROL:-}" ] && echo x86_64 || echo ppc32)" > sites.toml
}
write_sites lab
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out -- ./model > stdout 2> stderr &
run_pid=$!
wait_for_saved_count out 50
metacomm cancel out > /dev/null 2>&1 || report_setup_error "cancel failed"
wait $run_pid

write_sites legacy
touch has_resumed
resume_job $hang_timeout --config sites.toml -- ./model
summary="exit status $exit_status, with $(count_correct_values out 1) of 200 correct results"
((exit_status == 0 && $(count_correct_values out 1) == 200)) && report_pass "$summary"
report_failure "$summary: $(grep -o -m 1 'differs from[^.]*' stderr)"
