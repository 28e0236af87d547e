#!/bin/bash
# A worker answers a stop value, which has the task's tag, with the sum of its 10 tasks. It is killed once. The job ends
# with status 1, but rank 0 has printed an incomplete sum by then.
# Expected: the sum 55, or no sum.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
static int message[TASK_LENGTH];
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int task = 10, sum = 0; task >= 0; --task) {
    if (rank == 0) {
      message[0] = task;
      MPI_Sendrecv(message, TASK_LENGTH, MPI_INT, 1, 1, &sum, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (task == 0) printf("%d\n", sum);
      fflush(stdout);
    } else {
      MPI_Recv(message, TASK_LENGTH, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      task = message[0];
      if (task == 3) kill_process_once();
      sum += task;
      MPI_Send(task == 0 ? &sum : &task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    }
  }
  if (HAS_BARRIER) MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
C
compile_program model.c model -DHAS_BARRIER="${HAS_BARRIER:-0}" -DTASK_LENGTH="${TASK_LENGTH:-1}"
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
[ "$(cat stdout)" = 55 ] && report_pass "the sum is 55"
((exit_status == 1)) && [ ! -s stdout ] && [ -e has_died ] && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status, after rank 0 has printed the sum $(cat stdout); expected 55"
