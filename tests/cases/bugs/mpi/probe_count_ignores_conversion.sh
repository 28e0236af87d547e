#!/bin/bash
# Rank 0 (x86-64) sends 4 size_t values to rank 1 (ppc32). Each site names size_t by the MPI datatype of its own width.
# Rank 1 sizes its array with MPI_Probe and MPI_Get_count, receives, and prints the mean. No fault is injected.
# Expected: the count 4 and the mean 25, or an error.
# CONTROL=1 uses MPI_UNSIGNED_LONG at both sites.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/size_type.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  int rank, count;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    Size values[] = {10, 20, 30, 40};
    MPI_Send(values, 4, SIZE_DATATYPE, 1, 0, MPI_COMM_WORLD);
  } else {
    MPI_Status status;
    MPI_Probe(0, 0, MPI_COMM_WORLD, &status);
    MPI_Get_count(&status, SIZE_DATATYPE, &count);
    Size* values = calloc(count, sizeof *values);
    MPI_Recv(values, count, SIZE_DATATYPE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    double sum = 0;
    for (int index = 0; index < count; ++index) sum += values[index];
    printf("count %d, mean %g\n", count, sum / count);
  }
  return MPI_Finalize();
}
C
build_size_type_job
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) && [ "$(cat stdout)" = "count 4, mean 25" ] && report_pass "$(cat stdout)"
((exit_status == 1)) && [ "${CONTROL:-0}" != 1 ] && grep -q MPI_ERR_ stderr && report_pass "refused: $(grep -m 1 MPI_ERR_ stderr)"
report_failure "exit status $exit_status and '$(cat stdout)'; expected 'count 4, mean 25' or an error"
