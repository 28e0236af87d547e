#!/bin/bash
# Each worker takes a fixed number of tasks, and then tells rank 0 with an empty message that it has finished. Rank 0
# receives every message with MPI_ANY_TAG. One worker is killed once.
# Expected: exit status 0 and the total 820, or a refusal.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG = 2, DONE_TAG = 3, TASKS_PER_WORKER = 20 };
static void run_master(int worker_count) {
  int total = 0;
  for (int task = 1; task <= worker_count * TASKS_PER_WORKER; ++task)
    MPI_Send(&task, 1, MPI_INT, 1 + task % worker_count, TASK_TAG, MPI_COMM_WORLD);
  for (int done_count = 0, answer; done_count < worker_count;) {
    MPI_Status status;
    MPI_Recv(&answer, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (status.MPI_TAG == DONE_TAG) ++done_count; else total += answer;
  }
  printf("%d\n", total);
}
static void run_worker(void) {
  for (int index = 0, task; index < TASKS_PER_WORKER; ++index) {
    MPI_Recv(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (task == 21) kill_process_once();
    MPI_Send(&task, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
  }
  MPI_Send(NULL, 0, MPI_INT, 0, DONE_TAG, MPI_COMM_WORLD);
}
int main(int argc, char** argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  rank == 0 ? run_master(size - 1) : run_worker();
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 2 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 820 ] && report_pass "the total is 820"
((exit_status == 1 || exit_status == 2)) && [ -e has_died ] && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status (124 is a timeout); expected the total 820 or a refusal"
