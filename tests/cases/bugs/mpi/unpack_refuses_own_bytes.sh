#!/bin/bash
# Rank 0 receives packed MPI_BYTE data from a stand-in for ppc32, and never unpacks it. It then packs bytes of its own,
# and MPI_Unpack refuses those.
# Expected: exit status 0.
# CONTROL=1 packs MPI_CHAR at the stand-in.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char value = 7, buffer[64];
  int size = 0, position = 0;
  if (rank == 0) MPI_Recv(buffer, sizeof buffer, MPI_PACKED, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Pack(&value, 1, rank == 1 && IS_CONTROL ? MPI_CHAR : MPI_BYTE, buffer, sizeof buffer, &size, MPI_COMM_WORLD);
  if (rank == 1) MPI_Send(buffer, size, MPI_PACKED, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) MPI_Unpack(buffer, size, &position, &value, 1, MPI_BYTE, MPI_COMM_WORLD);
  return MPI_Finalize();
}
C
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
printf '[[site]]\nname = "home"\nworkers = 0\n[[site]]\nname = "legacy"\nworkers = 1\nabi = "ppc32"\n' > sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) && report_pass "rank 0 has unpacked its own bytes"
report_failure "exit status $exit_status: $(get_error_line)"
