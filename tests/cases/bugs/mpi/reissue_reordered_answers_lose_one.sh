#!/bin/bash
# A worker runs two tasks at once, and answers whichever ends first; the order depends on timing, which the program
# imitates. Its answers hold run times, so the table has result_tolerance = inf, as docs/mpi-reissue.md advises. It is
# killed once.
# Expected: one answer for each of the 6 tasks, or a nonzero exit status.
# CONTROL=1 kills no worker.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG = 2, TASK_COUNT = 6, SLOT_COUNT = 2 };
static void run_master(void) {
  int next_task = 1, answer_counts[TASK_COUNT + 1] = {0};
  for (; next_task <= SLOT_COUNT; ++next_task) MPI_Send(&next_task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
  for (int index = 0; index < TASK_COUNT; ++index, ++next_task) {
    double answer[2];
    MPI_Recv(answer, 2, MPI_DOUBLE, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    ++answer_counts[(int)answer[0]];
    MPI_Send(&next_task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
  }
  for (int task = 1; task <= TASK_COUNT; ++task) printf("%d", answer_counts[task]);
  puts("");
}
static void run_worker(void) {
  // A number above TASK_COUNT says that no task is left.
  int tasks[SLOT_COUNT], slot = access("has_died", F_OK) == 0 ? 0 : 1;
  for (int index = 0; index < SLOT_COUNT; ++index)
    MPI_Recv(&tasks[index], 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (; tasks[0] <= TASK_COUNT || tasks[1] <= TASK_COUNT; slot = 1 - slot) {
    if (tasks[slot] > TASK_COUNT) continue;
    MPI_Send((double[]){tasks[slot], MPI_Wtime()}, 2, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
    MPI_Recv(&tasks[slot], 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    kill_process_once();
  }
}
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  rank == 0 ? run_master() : run_worker();
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]' 'result_messages = 1'
sed -i '1i result_tolerance = inf' sites.toml
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 111111 ] && report_pass "each task has one answer"
((exit_status == 1 || exit_status == 2)) && [ -e has_died ] && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status, and the tasks have '$(cat stdout)' answers; expected 111111 or a refusal"
