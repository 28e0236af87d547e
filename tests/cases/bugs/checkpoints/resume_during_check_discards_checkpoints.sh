#!/bin/bash
# With no fault: units have side effects and checkpoints, and site away has a harmless variable. The user cancels the job
# while site home repeats a unit for the check of site away, and resumes it with the same command.
# Expected: the unit that site away was running continues from its checkpoint.
# CONTROL=1 turns the check off.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static const char* barrier_path;
static int execution_count;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  char path[64];
  sprintf(path, "reports/%d", (int)unit_id);
  FILE* report = fopen(path, "w");
  fputs("depths\n", report), fclose(report);
  int step = 0;
  mc_load_checkpoint(&step, MPI_INT);
  /* All executions but a worker's first last until barrier_path exists. */
  while (usleep(300000), execution_count > 0 && access(barrier_path, F_OK) != 0) ++step, mc_save_checkpoint(&step, MPI_INT);
  ++execution_count;
  *(int*)result = unit_id + 1;
  return 0;
}
int main(int argument_count, char** arguments) {
  barrier_path = arguments[1];
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 24, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model
mkdir reports
printf '%s\n' 'checkpoint_interval = "300ms"' "${CONTROL:+result_tolerance = inf}" '[[site]]' 'name = "home"' 'workers = 1' \
  '[[site]]' 'name = "away"' 'workers = 3' 'command_prefix = ["env", "BASIN=/data/basin"]' > sites.toml
# The observer ignores paths below /proc.
barrier_path=/proc/$$/cwd/barrier
resume_job $hang_timeout --config sites.toml -- ./model $barrier_path &
run_pid=$!
wait_until $hang_timeout has_status out "sum(unit['site'] == 'away' and unit['age_seconds'] > 7 for unit in status['running_units']) == 3" ||
  report_setup_error "site away has not run three units for 7 s"
metacomm cancel out > /dev/null || report_setup_error "cancel failed"
wait $run_pid
touch $barrier_path
resume_job $hang_timeout --config sites.toml -- ./model $barrier_path
((exit_status == 0)) || report_setup_error "the resume has exit status $exit_status: $(tail -n 1 stderr)"

continued_count=$(metacomm export out --provenance 2> /dev/null | "$python" -c \
  "import csv, sys; print(sum(row['site'] == 'away' and row['restart_count'] != '0' for row in csv.DictReader(sys.stdin)))")
summary="$continued_count of the 3 units of site away have continued from their checkpoints"
((continued_count > 0)) && report_pass "$summary"
report_failure "$summary"
