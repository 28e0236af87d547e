#!/bin/bash
# As mpi/reissue_stop_acknowledgement_repeats_all_tasks.sh with 6 workers. Rank 1 stays intact and acknowledges first;
# the other five are each killed once. Rank 0 stops the workers in turn, so the five complete replays run one after
# another, and the job takes 6 times as long as without a kill.
# Expected: the stop takes at most twice as long as the tasks.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, size, task, result;
  char marker[32];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == 0) {
    const double start_time = MPI_Wtime();
    for (task = 1; task <= 30; ++task) {
      for (int worker = 1; worker < size; ++worker) MPI_Send(&task, 1, MPI_INT, worker, 1, MPI_COMM_WORLD);
      for (int worker = 1; worker < size; ++worker)
        MPI_Recv(&result, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    const double stop_time = MPI_Wtime();
    task = -1;
    for (int worker = 1; worker < size; ++worker)
      MPI_Sendrecv(&task, 1, MPI_INT, worker, 1, &result, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("%.0f %.0f\n", 1000 * (stop_time - start_time), 1000 * (MPI_Wtime() - stop_time));
    return MPI_Finalize();
  }
  sprintf(marker, "has_died.%d", rank);
  do {
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (!CONTROL && task == 5 && rank > 1 && mkdir(marker, 0700) == 0) raise(SIGKILL);
    if (task > 0) usleep(100000);
    result = task > 0 ? 2 * task : -1;
    MPI_Send(&result, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  } while (task > 0);
  return MPI_Finalize();
}
C
compile_program model.c model -DCONTROL="${CONTROL:-0}"
printf '[[site]]\nname = "lab"\nworkers = 6\n[mpi_reissue]\nstateless_workers = true\ntask_tags = [1]\nresult_tags = [2]\n' > sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
read -r task_ms stop_ms < stdout
((stop_ms <= 2 * task_ms)) && report_pass "the tasks took $task_ms ms, and the stop $stop_ms ms"
report_failure "the tasks took $task_ms ms, and the stop $stop_ms ms"
