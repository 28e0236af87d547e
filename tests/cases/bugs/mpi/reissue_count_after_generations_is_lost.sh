#!/bin/bash
# As mpi/reissue_count_of_rare_events_is_lost, with three generations. Each ends with the task value -1, which a worker
# answers with 0, and the last time with its count of unconverged members. Rank 2 has two, and is killed once, in the second
# task of the last generation. It reports 0, as rank 1 does, and the job ends with status 0, without a complete replay.
# Expected: the count 2, or an error.
# CONTROL=1 kills it in the first generation.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
int main(int argc, char** argv) {
  int rank, task, result, unconverged_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 0; generation < 3; ++generation) {
    for (int index = 1; rank == 0 && index <= 7; ++index) {
      task = index == 7 ? -1 : 6 * generation + index;
      for (int worker = 1; worker <= 2; ++worker) MPI_Send(&task, 1, MPI_INT, worker, 1, MPI_COMM_WORLD);
      for (int worker = 1; worker <= 2; ++worker) {
        MPI_Recv(&result, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (task < 0 && generation == 2) unconverged_count += result;
      }
    }
    for (task = 0; rank != 0 && task >= 0;) {
      MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (rank == 2 && task == KILLED_TASK && mkdir("has_died", 0700) == 0) raise(SIGKILL);
      unconverged_count += rank == 2 && (task == 2 || task == 3);
      result = task > 0 ? 2 * task : generation == 2 ? unconverged_count : 0;
      MPI_Send(&result, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    }
  }
  if (rank == 0) printf("%d\n", unconverged_count);
  return MPI_Finalize();
}
C
compile_program model.c model -DKILLED_TASK=$((${KILLED_TASK:-14} - 10 * ${CONTROL:-0}))
printf '[[site]]\nname = "lab"\nworkers = 2\n[mpi_reissue]\ntask_tags = [1]\nresult_tags = [2]\n' > sites.toml
run_job $hang_timeout --config sites.toml -- ./model
[ -d has_died ] || report_setup_error "no worker has died: $(tail -n 1 stderr)"
((exit_status == 0)) && [ "$(cat stdout)" = 2 ] && report_pass "the count is 2"
((exit_status == 1)) && grep -q 'this worker was restarted' stderr && report_pass "refused, after the output $(cat stdout): $(grep -m 1 -o "this worker.*" stderr)"
report_failure "exit status $exit_status, and the count $(cat stdout); expected 2, or an error"
