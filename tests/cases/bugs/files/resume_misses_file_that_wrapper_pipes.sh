#!/bin/bash
# A wrapper script starts a C model as `cat scale.txt | ./model`. The file is edited between a cancellation and the resume.
# Expected: every result has the first version's value, or the resume has a nonzero status.
# CONTROL=1 redirects the file to the model.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* scale) {
  do usleep(200000); while (unit_id == 59 && access(BARRIER_PATH, F_OK) != 0);
  *(double*)result = *(double*)scale * (unit_id + 1);
  return 0;
}
int main(void) {
  double scale;
  if (fscanf(stdin, "%lf", &scale) != 1) return 2;
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = 60, .result_type = MPI_DOUBLE, .compute_result = compute_result, .context = &scale});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
printf '#!/bin/sh\n%s\n' "$(is_control && echo './model < scale.txt' || echo 'cat scale.txt | ./model')" > wrapper
chmod +x wrapper
echo 10 > scale.txt
start_job --workers 2 -- ./wrapper
cancel_job_after 4
release_barrier
echo 20 > scale.txt
resume_job $hang_timeout --workers 2 -- ./wrapper
report_job_outcome '$3 == 10 * ($1 + 1)' "come from the edited scale.txt"
