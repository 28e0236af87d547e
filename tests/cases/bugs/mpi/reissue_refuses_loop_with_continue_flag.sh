#!/bin/bash
# Before each task, rank 0 sends a flag with a tag of its own that says whether a task follows. A worker is killed once,
# in its second task. It sends nothing but answers.
# Expected: exit status 0 and the total 55.
# CONTROL=1 kills no worker.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG, FLAG_TAG };
static void run_master(void) {
  int total = 0;
  for (int task = 1, answer;; ++task, total += answer) {
    const int has_task = task <= 10;
    MPI_Send(&has_task, 1, MPI_INT, 1, FLAG_TAG, MPI_COMM_WORLD);
    if (!has_task) break;
    MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
    MPI_Recv(&answer, 1, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  printf("%d\n", total);
}
static void run_worker(void) {
  int has_task, task;
  while (MPI_Recv(&has_task, 1, MPI_INT, 0, FLAG_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE), has_task) {
    MPI_Recv(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (task == 2) kill_process_once();
    MPI_Send(&task, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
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
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 55 ] && report_pass "the total is 55"
report_failure "exit status $exit_status: $(get_error_line)"
