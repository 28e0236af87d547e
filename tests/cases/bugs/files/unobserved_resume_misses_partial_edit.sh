#!/bin/bash
# With observe = false, a C model reads its unit's line of rain.txt, which its command does not name. All lines but the
# first are edited between a cancellation and the resume.
# Expected: every result has the first version's value, or the resume has a nonzero status.
# CONTROL=1 sets observe = true.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  do usleep(200000);
  while (unit_id >= 10 && access(BARRIER_PATH, F_OK) != 0);
  FILE* file = fopen("rain.txt", "r");
  for (uint64_t line_index = 0; line_index <= unit_id; ++line_index) {
    if (!file || fscanf(file, "%lf", (double*)result) != 1) return 1;
  }
  return fclose(file);
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 20, .result_type = MPI_DOUBLE, .compute_result = compute_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
write_local_site 1 'order = "id"' "$(is_control || format_unobserved false rain.txt)"
seq 20 > rain.txt
start_job --config sites.toml -- ./model
cancel_job_after 4
(echo 1; seq 102 120) > rain.txt
release_barrier
resume_job $hang_timeout --config sites.toml -- ./model
report_job_outcome '$3 == $1 + 1' "come from the edited rain.txt"
