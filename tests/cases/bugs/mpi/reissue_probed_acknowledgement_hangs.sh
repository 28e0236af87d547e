#!/bin/bash
# In each of two generations, rank 0 sends 5 tasks, acknowledges each result, and ends with a stop message and a barrier.
# A worker receives every message through one function that probes first, as for a message of unknown size. It is killed
# once, in task 4.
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
static int run_master(int first_task) {
  int total = 0;
  for (int task = first_task, answer; task < first_task + 5; ++task, total += answer) {
    MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
    MPI_Recv(&answer, 1, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 1, ACKNOWLEDGEMENT_TAG, MPI_COMM_WORLD);
  }
  MPI_Send(NULL, 0, MPI_INT, 1, STOP_TAG, MPI_COMM_WORLD);
  return total;
}
static int receive_message(int tag, int* value) {
  MPI_Status status;
  MPI_Probe(0, tag, MPI_COMM_WORLD, &status);
  MPI_Recv(value, 1, MPI_INT, 0, status.MPI_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return status.MPI_TAG;
}
static int run_worker(void) {
  for (int task; receive_message(MPI_ANY_TAG, &task) == TASK_TAG;) {
    if (task == 4) kill_process_once();
    MPI_Send(&task, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
    receive_message(ACKNOWLEDGEMENT_TAG, &task);
  }
  return 0;
}
int main(int argc, char** argv) {
  int rank, total = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int first_task = 1; first_task <= 6; first_task += 5) {
    total += rank == 0 ? run_master(first_task) : run_worker();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) printf("%d\n", total);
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
