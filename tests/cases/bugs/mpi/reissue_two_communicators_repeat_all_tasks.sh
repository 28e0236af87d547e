#!/bin/bash
# A worker polls two communicators for tasks. Only the second of its 40 tasks comes on the duplicate. It is killed once,
# in task 38, and repeats all its answered tasks, although its loop depends on none of them.
# Expected: at most 3 tasks are repeated.
# CONTROL=1 sends all tasks on MPI_COMM_WORLD.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
int main(int argc, char** argv) {
  int rank, task, result, sum = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm communicators[2] = {MPI_COMM_WORLD};
  MPI_Comm_dup(MPI_COMM_WORLD, &communicators[1]);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    for (task = 1; task <= 40; ++task) {
      const MPI_Comm communicator = communicators[task == 2 && !atoi(argv[1])];
      MPI_Sendrecv(&task, 1, MPI_INT, 1, 1, &result, 1, MPI_INT, 1, 2, communicator, MPI_STATUS_IGNORE);
      sum += result;
    }
    MPI_Send(&task, 1, MPI_INT, 1, 3, MPI_COMM_WORLD);
    printf("%d\n", sum);
    return MPI_Finalize();
  }
  for (int index = 0, has_message;; index = 1 - index) {
    MPI_Status status;
    MPI_Iprobe(0, MPI_ANY_TAG, communicators[index], &has_message, &status);
    if (!has_message) continue;
    MPI_Recv(&task, 1, MPI_INT, 0, status.MPI_TAG, communicators[index], &status);
    if (status.MPI_TAG == 3) return MPI_Finalize();
    if (task == 38 && mkdir("has_died", 0700) == 0) raise(SIGKILL);
    FILE* file = fopen("executions", "a");
    fprintf(file, "%d\n", task);
    fclose(file);
    MPI_Send(&task, 1, MPI_INT, 0, 2, communicators[index]);
  }
}
C
compile_program model.c model
printf '[[site]]\nname = "lab"\nworkers = 1\n[mpi_reissue]\nstateless_workers = true\ntask_tags = [1]\nresult_tags = [2]\n' > sites.toml
run_job $hang_timeout --config sites.toml -- ./model "${CONTROL:-0}"
[ -d has_died ] || report_setup_error "no worker has died: $(tail -n 1 stderr)"
((exit_status == 0)) && [ "$(cat stdout)" = 820 ] || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
repeated_count=$(($(wc -l < executions) - 40))
rerun_without_declaration ./model "${CONTROL:-0}"
((exit_status == 0)) && [ "$(cat stdout)" = 820 ] || report_failure "without stateless_workers: $(get_error_line)"
((repeated_count <= 3)) && report_pass "$repeated_count tasks were repeated"
report_failure "$repeated_count tasks were repeated; expected at most 3"
