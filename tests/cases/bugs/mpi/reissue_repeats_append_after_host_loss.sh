#!/bin/bash
# Under an empty [mpi_reissue], a task appends its line to a file. Before it answers, its worker and that worker's tracer are
# killed, as in the loss of their host. The task runs again, and the file has its line twice, with status 0.
# Expected: the line once, or a nonzero exit status.
# Cause: only the tracer knows what the worker has written since its last event (src/launcher/process/file_history.h).
# CONTROL=1 kills only the worker.
# Expected failure: open
source "$(dirname "$0")/../../lib/single_host.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, task = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank) {
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    FILE* file = fopen("peaks.txt", "a");
    fprintf(file, "%d\n", task);
    fclose(file);
    if (mkdir("is_waiting", 0700) == 0) fprintf(stderr, "waiting %d\n", getpid()), pause();
    MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  } else {
    MPI_Sendrecv_replace(&task, 1, MPI_INT, 1, 1, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1
start_job --config sites.toml -- ./model
wait_until $hang_timeout grep -qs '^waiting' stderr || report_setup_error "the task has not run"
pid=$(awk '/^waiting/ { print $2 }' stderr)
# The death of a tracer kills its tracees.
is_control || pid=$(awk '/^TracerPid/ { print $2 }' "/proc/$pid/status")
((pid > 0)) || report_setup_error "the worker is not traced"
kill -KILL "$pid"
wait_for_job
((exit_status != 0)) || [ "$(cat peaks.txt)" = 1 ] && report_pass "exit status $exit_status, and $(wc -l < peaks.txt) line"
report_failure "exit status 0, and peaks.txt has $(wc -l < peaks.txt) lines for one task"
