#!/bin/bash
# A worker counts its 4 tasks in each of 3 generations, and each generation has its own MPI_Comm_dup. It is killed once, in
# task 7.
# Expected: exit status 0 and the total 78.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
static int rank;
static MPI_Comm comm;
static int transfer_value(int value, int sender) {
  if (rank == sender) MPI_Send(&value, 1, MPI_INT, 1 - sender, 1 + sender, comm);
  for (int is_ready = !IS_POLLING || rank == sender; !is_ready;) MPI_Iprobe(sender, 1 + sender, comm, &is_ready, MPI_STATUS_IGNORE);
  if (rank != sender) MPI_Recv(&value, 1, MPI_INT, sender, 1 + sender, comm, MPI_STATUS_IGNORE);
  return value;
}
int main(int argc, char** argv) {
  int total = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 1; index <= 12; ++index) {
    if (index % 4 == 1) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    const int task = transfer_value(index, 0);
    if (rank == 1 && task == 7) kill_process_once();
    total += transfer_value(task, 1);
    if (index % 4 == 0) MPI_Comm_free(&comm);
  }
  if (rank == 0) printf("%d\n", total);
  return MPI_Finalize();
}
C
compile_program model.c model -DIS_POLLING="${IS_POLLING:-0}"
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 78 ] && report_pass "the total is 78"
report_failure "exit status $exit_status (124 is a timeout); expected the total 78"
