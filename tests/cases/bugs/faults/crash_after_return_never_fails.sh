#!/bin/bash
# Unit 200 of 600 writes past the end of a heap block, as an array bounds error does. The C library detects that at the
# worker's next allocation, just after compute_result has returned, and aborts.
# Expected: the job ends with status 0 or 1, and the other 599 units are saved.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'SOURCE'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int crashes_at_once;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(150000);
  if (unit_id != 200) return 0;
  FILE* file = fopen("starts", "a");
  fprintf(file, "%s\n", getenv("METACOMM_SITE"));
  fclose(file);
  volatile char* depths = malloc(100000);
  for (int index = 0; index < 100100; ++index) depths[index] = 0x7f;
  if (crashes_at_once) abort();
  return 0;
}
int main(int argument_count, char** arguments) {
  crashes_at_once = atoi(arguments[1]);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 600, .result_type = MPI_INT, .compute_result = compute_result});
}
SOURCE
compile_program model.c model -O0
write_three_sites 2 2 2
touch starts
metacomm run --quiet --config sites.toml --output out -- ./model "${CONTROL:-0}" 2> stderr &
run_pid=$!
has_ended_or_looped() { ! is_job_running $run_pid || (($(wc -l < starts) >= 60)); }
wait_until $hang_timeout has_ended_or_looped

summary="unit 200 ran $(wc -l < starts) times;"
summary+=" $(query_status out "'state {state}, saved_count {saved_count}, failed_count {failed_count}'.format(**status)")"
is_job_running $run_pid && report_failure "$summary"
wait $run_pid
(($? <= 1 && $(count_saved_rows out) >= 599)) && report_pass "$summary"
report_failure "$summary"
