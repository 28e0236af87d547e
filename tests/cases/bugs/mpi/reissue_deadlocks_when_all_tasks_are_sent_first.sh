#!/bin/bash
# Rank 0 sends 200 tasks of 1 MiB with MPI_Isend, waits for those sends, and then receives the results, of 1 MiB each. No process
# is killed. Release 0.3.0 documents that standard sends are buffered without a limit under [mpi_reissue].
# Expected: the job ends with exit status 0.
# CONTROL=1 sends 50 tasks.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
enum { TASK_TAG = 1, RESULT_TAG, VALUE_COUNT = 1 << 18 };
static int values[VALUE_COUNT];
int main(int argc, char** argv) {
  int rank;
  MPI_Request requests[TASK_COUNT];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int task = 0; rank == 0 && task < TASK_COUNT; ++task)
    MPI_Isend(values, VALUE_COUNT, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD, &requests[task]);
  if (rank == 0) MPI_Waitall(TASK_COUNT, requests, MPI_STATUSES_IGNORE);
  for (int task = 0; task < TASK_COUNT; ++task) {
    MPI_Recv(values, VALUE_COUNT, MPI_INT, 1 - rank, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Send(values, VALUE_COUNT, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
C
compile_program model.c model "-DTASK_COUNT=$((${CONTROL:-0} ? 50 : 200))"
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) && report_pass "exit status $exit_status"
report_failure "exit status $exit_status (124 is a timeout): $(head -n 1 stderr)"
