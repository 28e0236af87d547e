#!/bin/bash
# A C program's SIGTERM handler calls _exit(1). The worker that runs unit 2 gets SIGTERM from outside, as at the end of an
# allocation, in up to six attempts. With max_attempts = 1, one signal is enough.
# Expected: those attempts do not count, the next one saves the unit, and the status is 0.
# CONTROL=1 sends SIGKILL.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void terminate_process(int signal_number) { _exit(1); }
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(50000);
  if (unit_id != 2) return 0;
  FILE* file = fopen("pids", "a");
  fprintf(file, "%d\n", getpid());
  fclose(file);
  while (access("may_end", F_OK) != 0) usleep(20000);
  return 0;
}
int main(void) {
  signal(SIGTERM, terminate_process);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 30, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model
touch pids
timeout -k 5 $hang_timeout metacomm run --quiet --workers 1 --output out -- ./model > stdout 2> stderr &
run_pid=$!
has_attempt_or_end() { (($(wc -l < pids) >= $1)) || has_no_background_jobs; }
for attempt in {1..6}; do
  wait_until $hang_timeout has_attempt_or_end "$attempt" || report_setup_error "attempt $attempt did not start"
  has_no_background_jobs && break
  kill -s "$([ -n "${CONTROL:-}" ] && echo KILL || echo TERM)" "$(sed -n "${attempt}p" pids)"
done
touch may_end
wait $run_pid
exit_status=$?

summary="exit status $exit_status, with $(count_saved_rows out) of 30 results $(metacomm export out --status failed 2> /dev/null | sed -n 2p)"
((exit_status == 0)) && report_pass "$summary"
((exit_status == 1)) || report_setup_error "$summary"
report_failure "$summary"
