#!/bin/bash
# With observe = false, two jobs of one C program run in one directory, with dry.txt and wet.txt. The first is
# cancelled, wet.txt is edited, and the first is resumed.
# Expected: the resume succeeds, since its units never read wet.txt.
# CONTROL=1 has no second job.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  char** arguments = context;
  if (access(BARRIER_PATH, F_OK) != 0) usleep(1000 * atoi(arguments[2]));
  FILE* file = fopen(arguments[1], "r");
  return !file || fscanf(file, "%d", (int*)result) != 1 || fclose(file) != 0;
}
int main(int argc, char** argv) {
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = 1000, .result_type = MPI_INT, .compute_result = compute_result, .context = argv});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
echo 1 | tee dry.txt > wet.txt
write_local_site 1 "$(format_unobserved false dry.txt)"
is_control || metacomm run --quiet --output out_wet --config sites.toml -- ./model wet.txt 50 > /dev/null 2>&1 &
is_control || wait_for_saved_count out_wet 1
start_job --config sites.toml -- ./model dry.txt 200
cancel_job_after 10
is_control || metacomm cancel out_wet > /dev/null 2>&1
echo 2 > wet.txt
release_barrier
resume_job $hang_timeout --config sites.toml -- ./model dry.txt 200
((exit_status == 0)) && report_pass "the resume has succeeded"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
