#!/bin/bash
# Three ranks in a ring exchange two doubles with MPI_Neighbor_alltoallw. The buffers are MPI_BOTTOM, and the
# displacements are addresses from MPI_Get_address. No fault is injected.
# Expected: "13 2" on rank 0.
# CONTROL=1 gives the same addresses relative to an array.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Comm ring;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Cart_create(MPI_COMM_WORLD, 1, (int[]){3}, (int[]){1}, 0, &ring);
  double values[4] = {rank + 1, rank + 11};
  MPI_Aint addresses[4];
  for (int index = 0; index < 4; ++index) MPI_Get_address(&values[index], &addresses[index]);
  for (int index = 3; index >= 0 && IS_CONTROL; --index) addresses[index] = MPI_Aint_diff(addresses[index], addresses[0]);
  void* base = IS_CONTROL ? values : MPI_BOTTOM;
  MPI_Datatype datatypes[] = {MPI_DOUBLE, MPI_DOUBLE};
  MPI_Neighbor_alltoallw(base, (int[]){1, 1}, addresses, datatypes, base, (int[]){1, 1}, addresses + 2, datatypes, ring);
  if (rank == 0) printf("%g %g\n", values[2], values[3]);
  return MPI_Finalize();
}
C
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
run_job $hang_timeout --workers 2 -- ./model
((exit_status == 0)) && [ "$(cat stdout)" = "13 2" ] && report_pass "rank 0 has received 13 and 2"
report_failure "exit status $exit_status and '$(cat stdout)' (expected 0 and '13 2'): $(head -n 1 stderr | cut -c 1-200)"
