#!/bin/bash
# A worker polls for a task or the end of a generation with MPI_Testany. It posts the MPI_Irecv of a generation's
# parameters at its start, and waits for it when it has a task. The worker is killed once, in generation 2.
# Expected: exit status 0 and the total 90.
# CONTROL=1 makes the task the second request; the worker is still killed.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

CONTROL=0 write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG, END_TAG, PARAMETER_TAG, GENERATION_COUNT = 3, TASK_COUNT = 5 };
static void run_master(void) {
  int total = 0;
  for (int scale = 1; scale <= GENERATION_COUNT; ++scale) {
    MPI_Send(&scale, 1, MPI_INT, 1, PARAMETER_TAG, MPI_COMM_WORLD);
    for (int task = 1, answer; task <= TASK_COUNT; ++task, total += answer) {
      MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
      MPI_Recv(&answer, 1, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Send(NULL, 0, MPI_INT, 1, END_TAG, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  printf("%d\n", total);
}
static void run_worker(void) {
  MPI_Request requests[2], parameter_request;
  int task, scale;
  MPI_Irecv(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, &requests[TASK_INDEX]);
  for (int generation = 1; generation <= GENERATION_COUNT; ++generation) {
    MPI_Irecv(&scale, 1, MPI_INT, 0, PARAMETER_TAG, MPI_COMM_WORLD, &parameter_request);
    MPI_Irecv(NULL, 0, MPI_INT, 0, END_TAG, MPI_COMM_WORLD, &requests[1 - TASK_INDEX]);
    for (int index, is_complete;;) {
      while (MPI_Testany(2, requests, &index, &is_complete, MPI_STATUS_IGNORE), !is_complete) usleep(100);
      if (index != TASK_INDEX) break;
      MPI_Wait(&parameter_request, MPI_STATUS_IGNORE);
      if (generation == 2 && task == 4) kill_process_once();
      const int answer = scale * task;
      MPI_Send(&answer, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
      MPI_Irecv(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, &requests[TASK_INDEX]);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Cancel(&requests[TASK_INDEX]);
  MPI_Wait(&requests[TASK_INDEX], MPI_STATUS_IGNORE);
}
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  rank == 0 ? run_master() : run_worker();
  return MPI_Finalize();
}
C
compile_program model.c model -DTASK_INDEX="${CONTROL:-0}"
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
CONTROL=0 require_death
((exit_status == 0)) && [ "$(cat stdout)" = 90 ] && report_pass "the total is 90"
report_failure "exit status $exit_status (124 is a timeout) and '$(cat stdout)'; expected the total 90: $(get_error_line)"
