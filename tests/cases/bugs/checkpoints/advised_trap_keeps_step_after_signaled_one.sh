#!/bin/bash
# A wrapper runs the model once for each year, and has `trap : USR1`, as the manual and the status advise for scripts. The model
# answers the signal in 2001, the wrapper goes on with 2002, and that restart file is stored. A volume that lacks half a year is
# saved with status 0.
# Promise: CP5, L1 (a signal never changes a result), and CF3 (a printed remedy works).
# Expected: the saved volume is that of an undisturbed run, 20.
# Cause: CommitGate::ShouldHold holds nothing while the wrapper lives, so a process that began after the signal writes the checkpoint.
# CONTROL=1 omits the trap.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'SOURCE'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static volatile sig_atomic_t has_signal;
static void record_signal(int number) { has_signal = 1; }
/* Arguments: the year, the year in which to wait on day 5, the barrier's path, and the path of a file to create then. */
int main(int argument_count, char** arguments) {
  signal(SIGUSR1, record_signal);
  int year = atoi(arguments[1]), state_year = 0, day = 0, volume = 0;
  FILE* file = fopen("state.rst", "r");
  if (file != NULL && (fscanf(file, "%d %d %d", &state_year, &day, &volume) != 3 || fclose(file) != 0)) return 1;
  if (state_year > year) return 0;
  if (state_year < year) day = 0;
  for (; day < 10 && !has_signal; ++day, ++volume) {
    if (day != 4 || year != atoi(arguments[2])) continue;
    fclose(fopen(arguments[4], "a"));
    while (!has_signal && access(arguments[3], F_OK) != 0) usleep(10000);
  }
  file = fopen("state.rst", "w");
  fprintf(file, "%d %d %d\n", year, day, volume);
  return fclose(file);
}
SOURCE
cc model.c -o model || report_setup_error "model.c does not compile"
cat > model.sh <<SCRIPT
#!/bin/bash
set -eo pipefail
$(is_control || echo "trap : USR1")
echo start >> $PWD/starts.log
for year in 2001 2002; do
  $PWD/model \$year 2001 $barrier_path $barrier_path.waiting
done
awk '{ printf "%s", \$3 }' state.rst
SCRIPT
chmod +x model.sh
write_table 1
start_job --workers 1 --table table.csv --checkpoint state.rst --checkpoint-signal USR1 -- ./model.sh
wait_until $hang_timeout test -e barrier.waiting || report_setup_error "the model has not reached day 5"
terminate_worker() { kill -TERM $(list_pids out "process['role'] == 'worker'") 2> /dev/null; }
wait_until $hang_timeout terminate_worker || report_setup_error "the worker does not run"
has_second_start() { (($(wc -l < starts.log) >= 2)); }
wait_until $hang_timeout has_second_start || report_setup_error "the member has not started again"
release_barrier
wait_for_job
require_success "the run"
volume=$(metacomm export out 2> /dev/null | awk -F, 'NR == 2 { print $4 }')
[ "$volume" = 20 ] && report_pass "the volume is 20"
report_failure "exit status 0 with the volume $volume instead of 20: the rest of 2001 was never computed"
