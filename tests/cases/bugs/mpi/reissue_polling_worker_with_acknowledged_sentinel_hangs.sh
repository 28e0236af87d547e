#!/bin/bash
# Each of 3 generations ends with the task value -1, which the worker acknowledges. The worker polls with MPI_Iprobe, and
# preflight accepts the program. It is killed once, in the second generation. Its replay omits the first -1, so it polls
# for a fourth generation while rank 0 is in MPI_Finalize. The job hangs. With MPI_Recv alone, it ends correctly.
# Expected: exit status 0 and the total 168.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
int main(int argc, char** argv) {
  int rank, total = 0, task, result;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 0; generation < 3; ++generation) {
    for (int index = 1; rank == 0 && index <= 7; ++index) {
      task = index == 7 ? -1 : 6 * generation + index;
      MPI_Sendrecv(&task, 1, MPI_INT, 1, 1, &result, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      total += result;
    }
    for (task = 0; rank == 1 && task >= 0;) {
      for (int is_ready = 0; !is_ready;) MPI_Iprobe(0, 1, MPI_COMM_WORLD, &is_ready, MPI_STATUS_IGNORE);
      MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (task == 10) kill_process_once();
      MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    }
  }
  if (rank == 0) printf("%d\n", total);
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 168 ] && report_pass "the total is 168"
report_failure "exit status $exit_status (124 is a timeout); expected the total 168"
