#!/bin/bash
# Rank 0 (x86-64) packs two size_t values and a double, and rank 1 (ppc32) unpacks them. Each site names size_t by the
# MPI datatype of its own width, as Boost.MPI does for the length of every std::vector. No fault is injected.
# Expected: "7 9 2.5", or an error.
# CONTROL=1 uses MPI_UNSIGNED_LONG at both sites.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/size_type.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  char buffer[1024];
  int rank, position = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  Size sizes[2] = {rank == 0 ? 7 : 0, rank == 0 ? 9 : 0};
  double depth = rank == 0 ? 2.5 : 0;
  if (rank == 0) {
    MPI_Pack(sizes, 2, SIZE_DATATYPE, buffer, sizeof buffer, &position, MPI_COMM_WORLD);
    MPI_Pack(&depth, 1, MPI_DOUBLE, buffer, sizeof buffer, &position, MPI_COMM_WORLD);
    MPI_Send(buffer, position, MPI_PACKED, 1, 0, MPI_COMM_WORLD);
  } else {
    MPI_Status status;
    int size;
    MPI_Recv(buffer, sizeof buffer, MPI_PACKED, 0, 0, MPI_COMM_WORLD, &status);
    MPI_Get_count(&status, MPI_PACKED, &size);
    MPI_Unpack(buffer, size, &position, sizes, 2, SIZE_DATATYPE, MPI_COMM_WORLD);
    MPI_Unpack(buffer, size, &position, &depth, 1, MPI_DOUBLE, MPI_COMM_WORLD);
    printf("%lu %lu %g\n", (unsigned long)sizes[0], (unsigned long)sizes[1], depth);
  }
  return MPI_Finalize();
}
C
build_size_type_job
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) && [ "$(cat stdout)" = "7 9 2.5" ] && report_pass "the values are exact"
((exit_status == 1)) && [ "${CONTROL:-0}" != 1 ] && grep -q MPI_ERR_ stderr && report_pass "refused: $(grep -m 1 MPI_ERR_ stderr)"
report_failure "exit status $exit_status and '$(cat stdout)'; expected '7 9 2.5' or an error"
