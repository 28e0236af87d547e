#!/bin/bash
# In each of 3 generations, rank 0 sends the parameters and then 5 tasks. A worker counts its tasks. It posts the
# MPI_Irecv of the parameters at the start of a generation, and waits for it once it has a task. It is killed once, in
# the first task of generation 2. All settings but the tags are defaults.
# Expected: 15 correct answers, or a nonzero exit status.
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
enum { TASK_TAG = 1, RESULT_TAG, PARAMETER_TAG, GENERATION_COUNT = 3, TASK_COUNT = 5 };
static void run_master(void) {
  int correct_count = 0;
  for (int scale = 1; scale <= GENERATION_COUNT; ++scale) {
    MPI_Send(&scale, 1, MPI_INT, 1, PARAMETER_TAG, MPI_COMM_WORLD);
    for (int task = 1, answer; task <= TASK_COUNT; ++task) {
      MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
      MPI_Recv(&answer, 1, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      correct_count += answer == scale * task;
    }
  }
  printf("%d\n", correct_count);
}
static void run_worker(void) {
  for (int generation = 1, scale; generation <= GENERATION_COUNT; ++generation) {
    MPI_Request parameter_request;
    MPI_Irecv(&scale, 1, MPI_INT, 0, PARAMETER_TAG, MPI_COMM_WORLD, &parameter_request);
    for (int index = 0, task; index < TASK_COUNT; ++index) {
      MPI_Recv(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      MPI_Wait(&parameter_request, MPI_STATUS_IGNORE);
      usleep(200000);
      if (generation == 2 && task == 1) kill_process_once();
      const int answer = scale * task;
      MPI_Send(&answer, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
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
compile_program model.c model
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 15 ] && report_pass "all 15 answers are correct"
((exit_status == 1)) && [ -e has_died ] && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status and '$(cat stdout)' correct answers; expected 15 or a refusal"
