#!/bin/bash
# A C program is started by a shell script that sets a limit first, and has no `exec`. The process that runs unit 2 gets
# SIGKILL from outside three times, as from an operator or the kernel's OOM killer. With max_attempts = 1, one kill is
# enough.
# Expected: the fourth attempt saves the unit, and the status is 0.
# CONTROL=1 starts the program with `exec`.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(100000);
  if (unit_id != 2) return 0;
  FILE* file = fopen("pids", "a");
  fprintf(file, "%d\n", getpid());
  fclose(file);
  while (access("may_end", F_OK) != 0) usleep(20000);
  return 0;
}
int main(void) { return mc_run_ensemble(&(mc_ensemble){.unit_count = 150, .result_type = MPI_INT, .compute_result = compute_result}); }
C
compile_program model.c model
printf '#!/bin/sh\nulimit -c 0\n%s ./model "$@"\n' "${CONTROL:+exec}" > model.sh
chmod +x model.sh
touch pids
timeout -k 5 $hang_timeout metacomm run --quiet --workers 2 --output out -- ./model.sh > stdout 2> stderr &
run_pid=$!
has_attempt() { (($(wc -l < pids) >= $1)); }
for attempt in 1 2 3; do
  wait_until $hang_timeout has_attempt $attempt || report_setup_error "attempt $attempt did not start"
  kill -KILL "$(sed -n ${attempt}p pids)"
done
touch may_end
wait $run_pid
exit_status=$?

summary="exit status $exit_status, with $(count_saved_rows out) of 150 results $(metacomm export out --status failed 2> /dev/null | sed -n 2p)"
((exit_status == 0)) && report_pass "$summary"
((exit_status == 1)) || report_setup_error "$summary"
report_failure "$summary"
