#!/bin/bash
# A worker requests each task, and the task 0 ends each of 3 generations. It is killed once, in the last task.
# Expected: exit status 0 and the total 45.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG, REQUEST_TAG };
static void send_value(int value, int rank, int tag) { MPI_Send(&value, 1, MPI_INT, rank, tag, MPI_COMM_WORLD); }
static int receive_value(int rank, int tag) {
  int value;
  MPI_Recv(&value, 1, MPI_INT, rank, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return value;
}
static void answer_request(int task) {
  receive_value(1, REQUEST_TAG);
  send_value(task, 1, TASK_TAG);
}
static int run_master(int generation) {
  int total = 0;
  for (int task = 3 * generation - 2; task <= 3 * generation; ++task) {
    answer_request(task);
    total += receive_value(1, RESULT_TAG);
  }
  answer_request(0);
  return total;
}
static int run_worker(void) {
  for (int task; send_value(0, 0, REQUEST_TAG), (task = receive_value(0, TASK_TAG)) != 0;) {
    if (task == 9) kill_process_once();
    send_value(task, 0, RESULT_TAG);
  }
  return 0;
}
int main(int argc, char** argv) {
  int rank, total = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 1; generation <= 3; ++generation) total += rank == 0 ? run_master(generation) : run_worker();
  if (rank == 0) printf("%d\n", total);
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2, 3]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 45 ] && report_pass "the total is 45"
report_failure "exit status $exit_status; expected the total 45: $(get_error_line)"
