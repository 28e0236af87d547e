#!/bin/bash
# Ranks 0 and 1 (x86-64) and rank 2 (ppc32) call MPI_Allgather with MPI_ERRORS_RETURN. Rank 1 contributes a long that
# ppc32 cannot hold.
# Expected: MPI_ERR_CONVERSION on rank 2, whose buffer still has -1 -1 -1.
# CONTROL=1 makes the first part the one that is refused.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank, error_class;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  long value = rank == (IS_CONTROL ? 0 : 1) ? 5000000000 : 10 + rank, values[3] = {-1, -1, -1};
  MPI_Error_class(MPI_Allgather(&value, 1, MPI_LONG, values, 1, MPI_LONG, MPI_COMM_WORLD), &error_class);
  if (rank == 2 && error_class == MPI_ERR_CONVERSION) printf("%ld %ld %ld\n", values[0], values[1], values[2]);
  return MPI_Finalize();
}
C
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
printf '[[site]]\nname = "home"\nworkers = 1\n[[site]]\nname = "legacy"\nworkers = 1\nabi = "ppc32"\n' > sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) && [ -s stdout ] || report_setup_error "exit status $exit_status, and no MPI_ERR_CONVERSION on rank 2"
[ "$(cat stdout)" = "-1 -1 -1" ] && report_pass "the buffer is unchanged"
report_failure "after MPI_ERR_CONVERSION the buffer has '$(cat stdout)'; expected '-1 -1 -1'"
