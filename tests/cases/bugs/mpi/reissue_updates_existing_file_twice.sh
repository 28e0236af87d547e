#!/bin/bash
# Under [mpi_reissue], a worker adds the rain of its first task to a restart file that existed before the job. It is killed
# after it has written the file, and before it answers.
# Expected: the storage 11, or a nonzero exit status.
# CONTROL=1 does not kill the worker.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
int main(int argc, char** argv) {
  int rank, rain = 1, storage;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank) {
    MPI_Recv(&rain, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    FILE* file = fopen("restart.txt", "r");
    if (fscanf(file, "%d", &storage) != 1) return 1;
    file = freopen("restart.txt", "w", file);
    fprintf(file, "%d\n", storage += rain);
    fclose(file);
    if (mkdir("has_died", 0700) == 0) raise(SIGKILL);
    MPI_Send(&storage, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  } else {
    MPI_Send(&rain, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    MPI_Recv(&storage, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("%d\n", storage);
  }
  return MPI_Finalize();
}
C
compile_program model.c model
! is_control || mkdir has_died
echo 10 > restart.txt
write_local_site 1
echo '[mpi_reissue]' >> sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 1 || exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
((exit_status == 0)) && [ "$(cat stdout)" = 11 ] && report_pass "the storage is 11"
report_failure "exit status $exit_status; expected the storage 11, got $(cat stdout)"
