#!/bin/bash
# Two generations each start with a broadcast and end with a stop tag, as the documents advise. After each, the worker
# writes its files for 2 s, and meanwhile probes for any message of rank 0, such as an abort. It is killed once, in the 4th
# of 46 tasks. While rank 0 waits in the final barrier, those probes count as a wait for an omitted task, so the worker is
# replaced by one that repeats every task.
# Expected: at most 5 tasks are repeated.
# CONTROL=1 sleeps without the probes.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static void compute_tasks(int scale) {
  MPI_Status status;
  int task, has_message;
  while (MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status), status.MPI_TAG != 3) {
    if (task == 4 && mkdir("has_died", 0700) == 0) raise(SIGKILL);
    FILE* file = fopen("executions", "a");
    fprintf(file, "%d\n", task);
    fclose(file);
    task *= scale;
    MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  }
  for (int index = 0; index < 500; ++index) {
    if (!CONTROL) MPI_Iprobe(0, MPI_ANY_TAG, MPI_COMM_WORLD, &has_message, &status);
    usleep(4000);
  }
}
int main(int argc, char** argv) {
  int rank, task = 0, result, sum = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 1; generation <= 2; ++generation) {
    int scale = generation;
    MPI_Bcast(&scale, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (rank == 1) {
      compute_tasks(scale);
      continue;
    }
    while (task < (generation == 1 ? 6 : 46)) {
      ++task;
      MPI_Sendrecv(&task, 1, MPI_INT, 1, 1, &result, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      sum += result;
    }
    MPI_Send(NULL, 0, MPI_INT, 1, 3, MPI_COMM_WORLD);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("%d\n", sum);
  return MPI_Finalize();
}
C
compile_program model.c model -DCONTROL="${CONTROL:-0}"
printf '[[site]]\nname = "lab"\nworkers = 1\n[mpi_reissue]\nstateless_workers = true\ntask_tags = [1]\nresult_tags = [2]\nstop_tags = [3]\n' > sites.toml
run_job $hang_timeout --config sites.toml -- ./model
[ -d has_died ] || report_setup_error "no worker has died: $(tail -n 1 stderr)"
((exit_status == 0)) && [ "$(cat stdout)" = 2141 ] || report_failure "exit status $exit_status, sum $(cat stdout): $(tail -n 1 stderr)"
repeated_count=$(($(wc -l < executions) - 46))
rerun_without_declaration ./model
((exit_status == 0)) && [ "$(cat stdout)" = 2141 ] || report_failure "without stateless_workers: $(get_error_line)"
((repeated_count <= 5)) && report_pass "$repeated_count tasks were repeated"
report_failure "$repeated_count tasks were repeated; expected at most 5: $(tail -n 1 stderr)"
