#!/bin/bash
# Under [mpi_reissue], rank 0 sends 300 tasks of 1 MB before it receives an answer, while the worker is still starting.
# It holds them all in memory.
# Expected: a peak resident size below 100 MB on rank 0.
# CONTROL=1 receives each answer before the next task.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>
enum { TASK_COUNT = 300, TASK_SIZE = 1 << 20 };
static char task[TASK_SIZE];
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) sleep(3);
  for (int index = 0; index < TASK_COUNT; ++index) {
    if (rank == 1) MPI_Recv(task, TASK_SIZE, MPI_CHAR, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Send(task, rank == 0 ? TASK_SIZE : 1, MPI_CHAR, 1 - rank, 1 + rank, MPI_COMM_WORLD);
    if (rank == 0 && IS_CONTROL) MPI_Recv(task, 1, MPI_CHAR, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  for (int index = 0; rank == 0 && !IS_CONTROL && index < TASK_COUNT; ++index)
    MPI_Recv(task, 1, MPI_CHAR, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  if (rank == 0) printf("%ld\n", usage.ru_maxrss / 1024);
  return MPI_Finalize();
}
C
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) || report_setup_error "exit status $exit_status: $(get_error_line)"
(($(cat stdout) < 100)) && report_pass "rank 0 has a peak resident size of $(cat stdout) MB"
report_failure "rank 0 has a peak resident size of $(cat stdout) MB; expected less than 100 MB"
