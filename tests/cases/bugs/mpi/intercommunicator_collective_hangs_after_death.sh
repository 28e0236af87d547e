#!/bin/bash
# Ranks 0 and 1 form one group of an inter-communicator, and ranks 2 and 3 the other. All have MPI_ERRORS_RETURN. Rank 3
# is killed, and the others call MPI_Allreduce on the inter-communicator.
# Expected: the three survivors get MPIX_ERR_PROC_FAILED, and the job ends with status 1.
# CONTROL=1 makes the same call on MPI_COMM_WORLD.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, sum, error_class;
  MPI_Comm local, inter;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &local);
  MPI_Intercomm_create(local, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 0, &inter);
  MPI_Comm_set_errhandler(inter, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(rank == 3 ? 1 : 2);
  if (rank == 3) raise(SIGKILL);
  MPI_Error_class(MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, IS_CONTROL ? MPI_COMM_WORLD : inter), &error_class);
  if (error_class == MPIX_ERR_PROC_FAILED) printf("%d\n", rank);
  fflush(stdout);
  return MPI_Finalize();
}
C
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
run_job $hang_timeout --workers 3 -- ./model
informed_ranks=$(sort stdout | xargs)
summary="exit status $exit_status (124 is a timeout); MPIX_ERR_PROC_FAILED on ranks '$informed_ranks'"
((exit_status == 1)) && [ "$informed_ranks" = "0 1 2" ] && report_pass "$summary"
report_failure "$summary; expected status 1 and ranks '0 1 2'"
