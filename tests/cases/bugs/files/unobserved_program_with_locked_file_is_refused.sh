#!/bin/bash
# With observe = false, each unit of a C program compares its score with best.txt under flock, and updates the file if
# it is better. The command names the file. The first better score is that of unit 10.
# Expected: status 0, since the file is no declared input.
# CONTROL=1 does not name the file.
source "$(dirname "$0")/../../lib/single_host.sh"

echo 100 > best.txt
cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  int best_score, score = *(int*)result = 91 + unit_id;
  usleep(50000);
  FILE* file = fopen("best.txt", "r+");
  if (!file || flock(fileno(file), LOCK_EX) != 0 || fscanf(file, "%d", &best_score) != 1) return 1;
  rewind(file);
  if (score > best_score) fprintf(file, "%d\n", score);
  return fclose(file);
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 20, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model
arguments=(best.txt)
! is_control || arguments=()
write_local_site 1 'order = "id"' "$(format_unobserved true)"
run_job $hang_timeout --config sites.toml -- ./model "${arguments[@]}"
((exit_status == 0)) && report_pass "all units are saved"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
