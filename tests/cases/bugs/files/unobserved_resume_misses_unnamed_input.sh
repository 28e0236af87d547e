#!/bin/bash
# On the system calls of Linux 3.10, a C model opens scale.txt, which its command does not name. The file is edited
# between a cancellation and the resume.
# Expected: every result has the first version's value, or the resume has a nonzero status.
# CONTROL=1 has a current kernel.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  double scale;
  FILE* file = fopen("scale.txt", "r");
  if (!file || fscanf(file, "%lf", &scale) != 1) return 1;
  do usleep(200000); while (unit_id == 59 && access(BARRIER_PATH, F_OK) != 0);
  *(double*)result = scale * (unit_id + 1);
  return fclose(file);
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 60, .result_type = MPI_DOUBLE, .compute_result = compute_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
write_old_kernel_site 2
echo 10 > scale.txt
start_job --config sites.toml -- ./model
cancel_job_after 4
release_barrier
echo 20 > scale.txt
resume_job $hang_timeout --config sites.toml -- ./model
report_job_outcome '$3 == 10 * ($1 + 1)' "come from the edited scale.txt"
