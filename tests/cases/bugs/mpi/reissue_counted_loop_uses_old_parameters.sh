#!/bin/bash
# In each of 4 generations, a worker answers 10 tasks with that generation's parameters. It posts the MPI_Irecv of the
# next parameters early, and waits for it after the tenth task. Each answer depends only on its task and the latest
# persistent message, as docs/mpi-reissue.md requires. The worker is killed once, in task 8 of generation 1.
# Expected: 40 correct answers, or a nonzero exit status.
# CONTROL=1 kills no worker. USES_BROADCAST=1 sends the parameters with MPI_Ibcast.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG = 2, PARAMETER_TAG = 3, GENERATION_COUNT = 4, TASK_COUNT = 10 };
static void start_parameter_transfer(int rank, double* scale, MPI_Request* request) {
  if (USES_BROADCAST) MPI_Ibcast(scale, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD, request);
  else if (rank == 0) MPI_Isend(scale, 1, MPI_DOUBLE, 1, PARAMETER_TAG, MPI_COMM_WORLD, request);
  else MPI_Irecv(scale, 1, MPI_DOUBLE, 0, PARAMETER_TAG, MPI_COMM_WORLD, request);
}
static void run_master(void) {
  int wrong_count = 0;
  for (int generation = 1; generation <= GENERATION_COUNT; ++generation) {
    double scale = 10.0 * generation, answer;
    MPI_Request request;
    start_parameter_transfer(0, &scale, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int task = 1; task <= TASK_COUNT; ++task) {
      MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
      MPI_Recv(&answer, 1, MPI_DOUBLE, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      wrong_count += answer != scale * task;
    }
  }
  printf("%d\n", wrong_count);
}
static void run_worker(void) {
  double next_scale;
  MPI_Request request;
  start_parameter_transfer(1, &next_scale, &request);
  for (int generation = 1; generation <= GENERATION_COUNT; ++generation) {
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    const double scale = next_scale;
    if (generation < GENERATION_COUNT) start_parameter_transfer(1, &next_scale, &request);
    for (int index = 0, task; index < TASK_COUNT; ++index) {
      MPI_Recv(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (task == 8) kill_process_once();
      double answer = scale * task;
      MPI_Send(&answer, 1, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
    }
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
compile_program model.c model -DUSES_BROADCAST="${USES_BROADCAST:-0}"
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]' 'task_messages = 1' 'result_messages = 1'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 0 ] && report_pass "all 40 answers are correct"
((exit_status == 1 || exit_status == 2)) && [ -e has_died ] && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status, and '$(cat stdout)' of 40 answers are wrong; expected none, or a refusal"
