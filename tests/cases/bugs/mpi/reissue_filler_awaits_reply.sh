#!/bin/bash
# A worker counts its 4 tasks in each of 2 generations, and awaits a reply to the last result of each. It is killed once,
# in task 7.
# Expected: exit status 0 and the total 36.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG, REPLY_TAG };
static int rank;
static int transfer_value(int value, int sender, int tag) {
  if (rank == sender) MPI_Send(&value, 1, MPI_INT, 1 - sender, tag, MPI_COMM_WORLD);
  if (rank != sender) MPI_Recv(&value, 1, MPI_INT, sender, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return value;
}
int main(int argc, char** argv) {
  int total = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 1; index <= 8; ++index) {
    const int task = transfer_value(index, 0, TASK_TAG);
    if (rank == 1 && task == 7) kill_process_once();
    total += transfer_value(task, 1, RESULT_TAG);
    if (task % 4 == 0) transfer_value(0, 0, REPLY_TAG);
    if (index % 4 == 0) MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) printf("%d\n", total);
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 36 ] && report_pass "the total is 36"
report_failure "exit status $exit_status (124 is a timeout); expected the total 36"
