#!/bin/bash
# Three workers answer 60 tasks. The stop message has the task's tag. Each worker answers it with the sum that it has
# accumulated, and leaves its loop. Rank 0 then broadcasts the total. One worker is killed once.
# Expected: the total 1830, or a nonzero exit status. The same program without MPI_Bcast is refused.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG = 2, TASK_COUNT = 60, STOP_VALUE = -1 };
static double request_answer(int worker, int task) {
  double answer;
  MPI_Send(&task, 1, MPI_INT, worker, TASK_TAG, MPI_COMM_WORLD);
  MPI_Recv(&answer, 1, MPI_DOUBLE, worker, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return answer;
}
static double run_master(int worker_count) {
  double total = 0;
  for (int task = 1; task <= TASK_COUNT; ++task) request_answer(1 + task % worker_count, task);
  for (int worker = 1; worker <= worker_count; ++worker) total += request_answer(worker, STOP_VALUE);
  return total;
}
static void run_worker(void) {
  double sum = 0;
  for (int task;;) {
    MPI_Recv(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (task == STOP_VALUE) break;
    if (task == 40) kill_process_once();
    double answer = task;
    sum += answer;
    MPI_Send(&answer, 1, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
  }
  MPI_Send(&sum, 1, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
}
int main(int argc, char** argv) {
  int rank, size;
  double total = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == 0) total = run_master(size - 1); else run_worker();
#ifndef WITHOUT_BROADCAST
  MPI_Bcast(&total, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
#endif
  if (rank == 0) printf("%g\n", total);
  return MPI_Finalize();
}
C
compile_program model.c model ${WITHOUT_BROADCAST:+-DWITHOUT_BROADCAST}
write_reissue_site 3 'task_tags = [1]' 'result_tags = [2]' 'task_messages = 1' 'result_messages = 1'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 1830 ] && report_pass "the total is 1830"
((exit_status == 1 || exit_status == 2)) && [ -e has_died ] && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status; expected the total 1830 or a refusal, got '$(cat stdout)'"
