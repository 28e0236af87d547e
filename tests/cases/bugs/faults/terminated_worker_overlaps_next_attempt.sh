#!/bin/bash
# Linked units have side effects and checkpoints. The master pauses for a moment, and a worker whose previous result is not yet
# acknowledged gets SIGTERM. It returns its unit after the final checkpoint.
# Expected: it has stopped computing that unit before another worker continues it.
# CONTROL=1 sends SIGKILL.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <fcntl.h>
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  char path[64];
  sprintf(path, "reports/%d", (int)unit_id);
  const int report = creat(path, 0644), trace = open("trace", O_WRONLY | O_APPEND | O_CREAT, 0644);
  dprintf(report, "depths\n"), close(report);
  int step = 0;
  mc_load_checkpoint(&step, MPI_INT);
  while (step < 30) {
    dprintf(trace, "%d %d %d\n", (int)unit_id, getpid(), step++);
    usleep(40000 + unit_id % 7 * 7000);
    mc_save_checkpoint(&step, MPI_INT);
  }
  return close(trace);
}
int main(void) { return mc_run_ensemble(&(mc_ensemble){.unit_count = 1000, .result_type = MPI_INT, .compute_result = compute_result}); }
C
compile_program model.c model
mkdir reports
metacomm run --quiet --workers 8 --output out -- ./model 2> stderr &
wait_for_saved_count out 16
master_pid=$(list_pids out "process['role'] == 'master'")
kill -STOP "$master_pid"
line_count=$(wc -l < trace)
find_new_start() { read -r unit_id worker_pid _ < <(tail -n "+$((line_count + 1))" trace | grep ' 0$'); }
wait_until $hang_timeout find_new_start || report_setup_error "no unit has started"
kill -s "$([ -n "${CONTROL:-}" ] && echo KILL || echo TERM)" "$worker_pid"
has_worker_exited() { ! kill -0 "$worker_pid" 2> /dev/null; }
wait_until $hang_timeout has_worker_exited
kill -CONT "$master_pid"
wait_until $hang_timeout grep -q "^$unit_id .* 29$" trace || report_setup_error "unit $unit_id has not ended"

overlap_count=$(awk -v unit_id="$unit_id" -v pid="$worker_pid" \
  '$1 == unit_id { if ($2 != pid) is_continued = 1; else count += is_continued } END { print count + 0 }' trace)
((overlap_count == 0)) && report_pass "the attempts do not overlap"
report_failure "the terminated worker computed $overlap_count steps of unit $unit_id after the next attempt had begun"
