#!/bin/bash
# Three generations each end with the task value -1, which workers acknowledge with a constant. Rank 1 is killed once in
# the second generation, and rank 2 once in the second task of the third. MPI_Finalize then ends the job, without a
# complete replay, although the tasks are small and the answers repeat exactly.
# Expected: exit status 0 and the sum 684.
# CONTROL=1 kills only rank 1.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
int main(int argc, char** argv) {
  int rank, task, result, sum = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 0; generation < 3; ++generation) {
    for (int index = 1; rank == 0 && index <= 7; ++index) {
      task = index == 7 ? -1 : 6 * generation + index;
      for (int worker = 1; worker <= 2; ++worker) MPI_Send(&task, 1, MPI_INT, worker, 1, MPI_COMM_WORLD);
      for (int worker = 1; worker <= 2; ++worker) {
        MPI_Recv(&result, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (task > 0) sum += result;
      }
    }
    for (task = 0; rank != 0 && task >= 0;) {
      MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (rank == 1 && task == 10 && mkdir("has_died.1", 0700) == 0) raise(SIGKILL);
      if (!CONTROL && rank == 2 && task == 14 && mkdir("has_died.2", 0700) == 0) raise(SIGKILL);
      result = task > 0 ? 2 * task : -1;
      MPI_Send(&result, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    }
  }
  if (rank == 0) printf("%d\n", sum);
  return MPI_Finalize();
}
C
compile_program model.c model -DCONTROL="${CONTROL:-0}"
printf '[[site]]\nname = "lab"\nworkers = 2\n[mpi_reissue]\ntask_tags = [1]\nresult_tags = [2]\n' > sites.toml
run_job $hang_timeout --config sites.toml -- ./model
[ -d has_died.1 ] || report_setup_error "no worker has died: $(tail -n 1 stderr)"
((exit_status == 0)) && [ "$(cat stdout)" = 684 ] && report_pass "the sum is 684"
report_failure "exit status $exit_status: $(grep -m 1 'fatal error' stderr)"
