#!/bin/bash
# Ranks 0 and 1 (x86-64) and ranks 2 and 3 (ppc32 stand-ins) call MPI_Allreduce on an inter-communicator three times,
# with MPI_ERRORS_RETURN. In the first call, rank 3 contributes a long that ppc32 cannot hold. The later calls are
# valid.
# Expected: rank 3 gets MPI_ERR_CONVERSION, and then the sums 200 and 2000.
# CONTROL=1 contributes a value that fits.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Comm local, inter;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &local);
  MPI_Intercomm_create(local, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 0, &inter);
  long values[3] = {rank == 3 && !IS_CONTROL ? 5000000000 : 1, 100, 1000}, sums[3] = {0};
  for (int index = 0; index < 3; ++index)
    if (MPI_Allreduce(&values[index], &sums[index], 1, MPI_LONG, MPI_SUM, inter) != MPI_SUCCESS) sums[index] = -1;
  if (rank == 3) printf("%ld %ld\n", sums[1], sums[2]);
  return MPI_Finalize();
}
C
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
printf '[[site]]\nname = "home"\nworkers = 1\n[[site]]\nname = "legacy"\nworkers = 2\nabi = "ppc32"\n' > sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) && [ "$(cat stdout)" = "200 2000" ] && report_pass "the later sums are 200 and 2000"
report_failure "exit status $exit_status; the later sums on rank 3 are '$(cat stdout)', expected '200 2000'"
