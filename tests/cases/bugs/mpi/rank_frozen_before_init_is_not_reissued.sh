#!/bin/bash
# Promise: a crashed worker's units are re-issued within reissue_timeout.
# Trigger: a worker's process is stopped before MPI_Init, while rank 0 already sends it a task.
# Likely cause: a rank is monitored only once it has connected, although its agent can see that it is stopped.
# CONTROL=1 stops it after MPI_Init.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
static void stop_once(void) {
  if (atoi(getenv("METACOMM_RANK")) == 2 && open("has_stopped", O_CREAT | O_EXCL, 0600) >= 0) raise(SIGSTOP);
}
int main(int argc, char** argv) {
  int rank, value, total = 0;
  if (!getenv("CONTROL")) stop_once();
  MPI_Init(&argc, &argv);
  stop_once();
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    for (int worker = 1; worker <= 2; ++worker) MPI_Send(&worker, 1, MPI_INT, worker, 1, MPI_COMM_WORLD);
    for (int worker = 1; worker <= 2; ++worker, total += value) MPI_Recv(&value, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("%d\n", total);
  } else {
    MPI_Recv(&value, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    value *= 10;
    MPI_Send(&value, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
C
compile_program model.c model
printf 'reissue_timeout = "3s"\n[[site]]\nname = "home"\nworkers = 2\n[mpi_reissue]\ntask_tags = [1]\nresult_tags = [2]\n' > sites.toml
run_job 40 --config sites.toml -- ./model
[ -e has_stopped ] || report_setup_error "no worker was stopped"
((exit_status == 0)) && [ "$(cat stdout)" = 30 ] && report_pass "the total is 30 after $elapsed_ms ms"
report_failure "exit status $exit_status and total '$(cat stdout)' after $elapsed_ms ms; expected 0 and 30"
