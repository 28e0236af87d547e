#!/bin/bash
# Two workers answer 30 tasks. A worker leaves its loop when MPI_Probe shows the stop tag, sends the sum that it has
# accumulated with the result's tag, and only then receives the stop message. One worker is killed once. The table is
# the minimal one of docs/mpi-reissue.md.
# Expected: the total 465, or a nonzero exit status.
# CONTROL=1 kills no worker.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG = 2, STOP_TAG = 3, TASK_COUNT = 30 };
static double request_answer(int worker, int tag, int task) {
  double answer;
  MPI_Send(&task, 1, MPI_INT, worker, tag, MPI_COMM_WORLD);
  MPI_Recv(&answer, 1, MPI_DOUBLE, worker, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return answer;
}
static void run_master(int worker_count) {
  double total = 0;
  for (int task = 1; task <= TASK_COUNT; ++task) request_answer(1 + task % worker_count, TASK_TAG, task);
  for (int worker = 1; worker <= worker_count; ++worker) total += request_answer(worker, STOP_TAG, 0);
  printf("%g\n", total);
}
static void run_worker(void) {
  double sum = 0;
  int task;
  for (MPI_Status status; MPI_Probe(0, MPI_ANY_TAG, MPI_COMM_WORLD, &status), status.MPI_TAG != STOP_TAG;) {
    MPI_Recv(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (task == 20) kill_process_once();
    double answer = task;
    sum += answer;
    MPI_Send(&answer, 1, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
  }
  MPI_Send(&sum, 1, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
  MPI_Recv(&task, 1, MPI_INT, 0, STOP_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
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
((exit_status == 0)) && [ "$(cat stdout)" = 465 ] && report_pass "the total is 465"
((exit_status == 1 || exit_status == 2)) && [ -e has_died ] && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status; expected the total 465 or a refusal, got '$(cat stdout)'"
