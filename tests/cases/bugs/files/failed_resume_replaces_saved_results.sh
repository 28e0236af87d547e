#!/bin/bash
# A job is resumed with a variable that scales the model's result, which is refused. The user restores the variable, and
# repeats the command without `retry`, --recompute or --accept-changes.
# Expected: `handle_result` never gets two values for one unit, and no scaled value is saved with status 0.
# CONTROL=1 does not change the variable.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  do usleep(500000); while (unit_id == 59 && access(BARRIER_PATH, F_OK) != 0);
  *(double*)result = atof(getenv("RAIN_SCALE")) * (unit_id + 1);
  return 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  FILE* file = fopen("handled.csv", "a");
  if (result) fprintf(file, "%lu,%g\n", (unsigned long)unit_id, *(const double*)result);
  return fclose(file);
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){
      .unit_count = 60, .result_type = MPI_DOUBLE, .compute_result = compute_result, .handle_result = handle_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
write_local_site 4 'live_variables = ["RAIN_SCALE"]'
export RAIN_SCALE=1.5
start_job --config sites.toml -- ./model
cancel_job_after 4
release_barrier
RAIN_SCALE=$(is_control && echo 1.5 || echo 2.5) resume_job $hang_timeout --config sites.toml -- ./model
resume_job $hang_timeout --config sites.toml -- ./model
replaced_count=$(sort -u handled.csv | cut -d, -f1 | uniq -d | wc -l)
((replaced_count == 0)) || report_failure "exit status $exit_status; handle_result got two values for each of $replaced_count units"
report_job_outcome '$3 == 1.5 * ($1 + 1)' "have the other scale"
