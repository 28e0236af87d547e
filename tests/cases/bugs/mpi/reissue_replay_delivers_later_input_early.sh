#!/bin/bash
# A worker waits with MPI_Waitany for new parameters (index 0), a stop message or a task. Rank 0 sends the parameters of
# a generation only after it has every answer of the previous one, so each answer is determined by its task and the
# latest parameters. The worker is killed once, in the first task of generation 3.
# Expected: exit status 0 and the total 5500, as without the kill.
# CONTROL=1 kills no worker.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG = 2, PARAMETER_TAG = 3, STOP_TAG = 4, GENERATION_COUNT = 4, TASK_COUNT = 10 };
enum { PARAMETER_INDEX, STOP_INDEX, TASK_INDEX };
static void run_master(void) {
  double total = 0, answer;
  for (int generation = 1; generation <= GENERATION_COUNT; ++generation) {
    double scale = 10.0 * generation;
    MPI_Send(&scale, 1, MPI_DOUBLE, 1, PARAMETER_TAG, MPI_COMM_WORLD);
    for (int task = 1; task <= TASK_COUNT; ++task) {
      MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
      MPI_Recv(&answer, 1, MPI_DOUBLE, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      total += answer;
    }
  }
  MPI_Send(NULL, 0, MPI_INT, 1, STOP_TAG, MPI_COMM_WORLD);
  printf("%g\n", total);
}
static void run_worker(void) {
  double scale = 0, next_scale;
  int task, index;
  MPI_Request requests[3];
  MPI_Recv_init(&next_scale, 1, MPI_DOUBLE, 0, PARAMETER_TAG, MPI_COMM_WORLD, &requests[PARAMETER_INDEX]);
  MPI_Recv_init(NULL, 0, MPI_INT, 0, STOP_TAG, MPI_COMM_WORLD, &requests[STOP_INDEX]);
  MPI_Recv_init(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, &requests[TASK_INDEX]);
  MPI_Startall(3, requests);
  for (;; MPI_Start(&requests[index])) {
    MPI_Waitany(3, requests, &index, MPI_STATUS_IGNORE);
    if (index == STOP_INDEX) break;
    if (index == PARAMETER_INDEX) {
      scale = next_scale;
      continue;
    }
    if (scale == 30 && task == 1) kill_process_once();
    double answer = scale * task;
    MPI_Send(&answer, 1, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
  }
  MPI_Cancel(&requests[PARAMETER_INDEX]);
  MPI_Cancel(&requests[TASK_INDEX]);
  MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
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
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]' 'result_messages = 1' 'persistent_tags = [3]' 'stop_tags = [4]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 5500 ] && report_pass "the total is 5500"
report_failure "exit status $exit_status and total '$(cat stdout)' (expected 0 and 5500): $(get_error_line)"
