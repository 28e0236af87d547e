#!/bin/bash
# The units of a C program with handle_result take turns in one directory. For every fifth, the model stops early
# without an error, and leaves the previous unit's out.txt.
# Expected: no unit is saved with another unit's value, or the job has a nonzero status.
# CONTROL=1 has no handle_result.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  char command[64];
  snprintf(command, sizeof command, "sh model.sh %d", (int)unit_id + 1);
  if (system(command) != 0) return 1;
  FILE* file = fopen("out.txt", "r");
  return !file || fscanf(file, "%d", (int*)result) != 1 || fclose(file) != 0;
}
static int print_progress(uint64_t unit_id, int status, const void* result, void* context) {
  return printf("unit %d has ended\n", (int)unit_id) < 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){
      .unit_count = 20, .result_type = MPI_INT, .compute_result = compute_result, .handle_result = RESULT_HANDLER});
}
C
compile_program model.c model -DRESULT_HANDLER=$(is_control && echo NULL || echo print_progress)
echo '[ $(($1 % 5)) = 0 ] || echo $((10 * $1)) > out.txt' > model.sh
write_local_site 1 'order = "id"'
run_job $hang_timeout --config sites.toml -- ./model
report_job_outcome '$3 == 10 * ($1 + 1)' "are the previous unit's output"
