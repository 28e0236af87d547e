#!/bin/bash
# Each worker counts its members that did not converge, and reports that count in answer to the stop value -1. Rank 2 has
# two such members, and is later killed once. Its new process reports 0, as the intact rank 1 does, which is taken for a
# constant acknowledgement. Rank 0 prints that all members have converged, and the job ends with status 0.
# Expected: "2 unconverged" after a complete replay, or an error.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
static int message[TASK_LENGTH];
#define task message[0]
int main(int argc, char** argv) {
  int rank, result, unconverged_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    for (task = 1; task <= 40;) {
      for (int worker = 1; worker <= 2; ++worker, ++task) MPI_Send(message, TASK_LENGTH, MPI_INT, worker, 1, MPI_COMM_WORLD);
      for (int worker = 1; worker <= 2; ++worker) MPI_Recv(&result, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    task = -1;
    for (int worker = 1; worker <= 2; ++worker) {
      MPI_Sendrecv(&task, 1, MPI_INT, worker, 1, &result, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      unconverged_count += result;
    }
    printf("%d unconverged\n", unconverged_count);
    return MPI_Finalize();
  }
  do {
    MPI_Recv(message, TASK_LENGTH, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (task == 30) kill_process_once();
    unconverged_count += task == 4 || task == 8;
    result = task > 0 ? 2 * task : unconverged_count;
    MPI_Send(&result, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  } while (task > 0);
  return MPI_Finalize();
}
C
compile_program model.c model -DTASK_LENGTH="${TASK_LENGTH:-1}"
write_reissue_site 2 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 1)) && report_pass "refused: $(get_error_line)"
((exit_status == 0)) && [ "$(cat stdout)" = "2 unconverged" ] && report_pass "the count is correct"
report_failure "exit status $exit_status; expected 2 unconverged, got $(cat stdout)"
