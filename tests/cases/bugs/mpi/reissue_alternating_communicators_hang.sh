#!/bin/bash
# A worker takes 6 tasks in each of 3 generations, by turns on two communicators, with blocking calls. A broadcast begins
# each generation. It is killed once, in task 4, and the job hangs.
# Expected: exit status 0 and the total 414.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
int main(int argc, char** argv) {
  int rank, total = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm communicators[2] = {MPI_COMM_WORLD};
  MPI_Comm_dup(MPI_COMM_WORLD, &communicators[1]);
  for (int index = 0, factor, value; index < 18; ++index) {
    const MPI_Comm communicator = communicators[index % 2];
    if (index % 6 == 0) {
      factor = rank == 0 ? index / 6 + 1 : 0;
      MPI_Bcast(&factor, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) {
      const int task = index + 1;
      MPI_Sendrecv(&task, 1, MPI_INT, 1, 1, &value, 1, MPI_INT, 1, 2, communicator, MPI_STATUS_IGNORE);
      total += value;
    } else {
      MPI_Recv(&value, 1, MPI_INT, 0, 1, communicator, MPI_STATUS_IGNORE);
      if (value == 4) kill_process_once();
      value *= factor;
      MPI_Send(&value, 1, MPI_INT, 0, 2, communicator);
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
((exit_status == 0)) && [ "$(cat stdout)" = 414 ] && report_pass "the total is 414"
report_failure "exit status $exit_status (124 is a timeout); expected the total 414"
