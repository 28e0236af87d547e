#!/bin/bash
# Under an empty [mpi_reissue], and without any death, a worker appends records to its file and reports where each one ends. Every
# ftell after a flush returns the offset at the open, so the index is wrong, with status 0. Python's tell() is wrong too. Release 0.5.0
# gives the right offsets.
# Breaks the brief's promise that an unmodified program finishes correctly.
# Expected: the offsets 8, 16 and 24.
# Cause: RankFiles::AppendText (src/launcher/process/rank_files.cc) makes each O_APPEND write through the tracer's own descriptor, so the
# worker's file offset stays.
# CONTROL=1 leaves out [mpi_reissue].
source "$(dirname "$0")/../../lib/single_host.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank;
  long offset = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  FILE* records = rank ? fopen("records.bin", "ab") : NULL;
  for (int index = 0; index < 3; ++index) {
    if (rank) {
      MPI_Recv(&offset, 1, MPI_LONG, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      fwrite(&(double){index}, sizeof(double), 1, records);
      fflush(records);
      offset = ftell(records);
      MPI_Send(&offset, 1, MPI_LONG, 0, 2, MPI_COMM_WORLD);
    } else {
      MPI_Send(&offset, 1, MPI_LONG, 1, 1, MPI_COMM_WORLD);
      MPI_Recv(&offset, 1, MPI_LONG, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      printf("%ld ", offset);
    }
  }
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1
[ -z "${CONTROL:-}" ] || sed -i /mpi_reissue/d sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) && [ "$(cat stdout)" = "8 16 24 " ] && report_pass "the offsets are right"
report_failure "exit status $exit_status, and the offsets are $(cat stdout)"
