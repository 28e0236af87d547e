#!/bin/bash
# Each task names its generation, and a worker receives the new parameters when it takes a task of a new generation. Its
# loop ends at a stop message, and counts nothing. It is killed once, in task 190 of the 200 of generation 1.
# Expected: about 402 executions for the 400 tasks.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG = 2, PARAMETER_TAG = 3, GENERATION_COUNT = 2, TASK_COUNT = 200, STOP_GENERATION = -1 };
static void run_master(void) {
  double total = 0, answer;
  for (int generation = 1; generation <= GENERATION_COUNT; ++generation) {
    double scale = generation;
    MPI_Send(&scale, 1, MPI_DOUBLE, 1, PARAMETER_TAG, MPI_COMM_WORLD);
    for (int task = 1; task <= TASK_COUNT; ++task) {
      MPI_Send((int[]){generation, task}, 2, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
      MPI_Recv(&answer, 1, MPI_DOUBLE, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      total += answer;
    }
  }
  MPI_Send((int[]){STOP_GENERATION, 0}, 2, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
  printf("%g\n", total);
}
static void run_worker(void) {
  double scale = 0;
  for (int generation = 0, message[2];;) {
    MPI_Recv(message, 2, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (message[0] == STOP_GENERATION) return;
    for (; generation < message[0]; ++generation)
      MPI_Recv(&scale, 1, MPI_DOUBLE, 0, PARAMETER_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    FILE* file = fopen("executions", "a");
    fprintf(file, "%d %d\n", message[0], message[1]);
    fclose(file);
    if (message[1] == 190) kill_process_once();
    double answer = scale * message[1];
    MPI_Send(&answer, 1, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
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
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]' 'result_messages = 1' 'stateless_workers = true'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 60300 ] ||
  report_failure "exit status $exit_status and total '$(cat stdout)' (expected 0 and 60300): $(get_error_line)"
execution_count=$(wc -l < executions)
((execution_count <= 410)) && report_pass "$execution_count executions for 400 tasks"
report_failure "$execution_count executions for 400 tasks after one death; expected at most 410"
