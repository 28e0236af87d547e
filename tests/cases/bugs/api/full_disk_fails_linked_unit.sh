#!/bin/bash
# Unit 10 of a C program writes a temporary work file, and reports a failed write with strerror. The disk of that file
# is full for a while (/dev/full stands for it), until three attempts of unit 10 have met that.
# Expected: unit 10 runs again once there is space, and the status is 0.
# CONTROL=1 frees the space after the first attempt.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <errno.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int full_attempt_count;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(30000);
  if (unit_id != 10) return 0;
  FILE* attempts = fopen("attempts", "a");
  fputs("\n", attempts);
  const int is_disk_full = ftell(attempts) <= full_attempt_count;
  fclose(attempts);
  FILE* file = is_disk_full ? fopen("/dev/full", "w") : tmpfile();
  fputs("depths", file);
  return fclose(file) == 0 ? 0 : mc_set_failure_message(strerror(errno));
}
int main(int argument_count, char** arguments) {
  full_attempt_count = atoi(arguments[1]);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 200, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model
run_job $hang_timeout --workers 2 -- ./model $((${CONTROL:-0} ? 1 : 3))
summary="exit status $exit_status, with $(count_saved_rows out) of 200 results $(metacomm export out --status failed 2> /dev/null | sed -n 2p)"
((exit_status == 0)) && report_pass "$summary"
((exit_status == 1)) || report_setup_error "$summary"
report_failure "$summary"
