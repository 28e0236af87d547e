#!/bin/bash
# A worker answers with a header, waits until rank 0 has room for the values, and then sends them. It waits by polling
# with MPI_Test and sleeping, as programs do to leave the processor free. The table has result_messages = 2. No fault is
# injected.
# Expected: exit status 0 and the total 385, as with MPI_Wait, or without [mpi_reissue].
# CONTROL=1 waits with MPI_Wait.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
enum { TASK_TAG = 1, RESULT_TAG = 2, STOP_TAG = 3, READY_TAG = 4, TASK_COUNT = 10 };
static void run_master(void) {
  int total = 0;
  for (int task = 1, value_count, value; task <= TASK_COUNT; ++task) {
    MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
    MPI_Recv(&value_count, 1, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 1, READY_TAG, MPI_COMM_WORLD);
    MPI_Recv(&value, value_count, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    total += value;
  }
  MPI_Send(NULL, 0, MPI_INT, 1, STOP_TAG, MPI_COMM_WORLD);
  printf("%d\n", total);
}
static void receive_message(int* value, int tag, MPI_Status* status) {
  MPI_Request request;
  MPI_Irecv(value, 1, MPI_INT, 0, tag, MPI_COMM_WORLD, &request);
  if (IS_CONTROL) MPI_Wait(&request, status);
  for (int is_complete = IS_CONTROL; !is_complete; usleep(1000)) MPI_Test(&request, &is_complete, status);
}
static void run_worker(void) {
  for (int task, unused, value_count = 1;;) {
    MPI_Status status;
    receive_message(&task, MPI_ANY_TAG, &status);
    if (status.MPI_TAG == STOP_TAG) return;
    int value = task * task;
    MPI_Send(&value_count, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
    receive_message(&unused, READY_TAG, &status);
    MPI_Send(&value, value_count, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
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
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
run_job $hang_timeout --workers 1 -- ./model
((exit_status == 0)) && [ "$(cat stdout)" = 385 ] || report_setup_error "without [mpi_reissue], the exit status is $exit_status"
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]' 'result_messages = 2'
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) && [ "$(cat stdout)" = 385 ] && report_pass "the total is 385"
report_failure "exit status $exit_status (124 is a timeout) and total '$(cat stdout)'; expected 0 and 385"
