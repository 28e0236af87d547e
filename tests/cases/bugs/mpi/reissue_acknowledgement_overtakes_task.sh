#!/bin/bash
# Rank 0 acknowledges each result. A worker receives with MPI_ANY_TAG, and leaves its loop at anything but a task. It is
# killed once, in task 5 of 10.
# Expected: exit status 0 and the total 55, or a refusal.
# CONTROL=1 kills no worker.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG, ACKNOWLEDGEMENT_TAG, STOP_TAG };
static void run_master(void) {
  int total = 0;
  for (int task = 1, answer; task <= 10; ++task, total += answer) {
    MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
    MPI_Recv(&answer, 1, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 1, ACKNOWLEDGEMENT_TAG, MPI_COMM_WORLD);
  }
  MPI_Send(NULL, 0, MPI_INT, 1, STOP_TAG, MPI_COMM_WORLD);
  printf("%d\n", total);
}
static void run_worker(void) {
  MPI_Status status;
  int task;
  while (MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status), status.MPI_TAG == TASK_TAG) {
    if (task == 5) kill_process_once();
    MPI_Send(&task, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
    MPI_Recv(NULL, 0, MPI_INT, 0, ACKNOWLEDGEMENT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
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
((exit_status == 0)) && [ "$(cat stdout)" = 55 ] && report_pass "the total is 55"
((exit_status == 1)) && [ -e has_died ] && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status (124 is a timeout); expected the total 55 or a refusal"
