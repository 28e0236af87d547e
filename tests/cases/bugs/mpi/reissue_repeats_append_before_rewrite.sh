#!/bin/bash
# Under an empty [mpi_reissue], a task appends a record to an existing file of 170 kB, and then sorts that file. The worker is killed
# before it answers its second task. The record is there twice, with status 0. Release 0.5.0 does the same.
# Breaks M13 (reading and changing a file that the dead process changed ends the job).
# Expected: the record once.
# Cause, by reading: the file cannot be restored, so RankFiles::EndReplay (src/launcher/process/rank_files.cc) suspects it and calls
# ForgetEarlierLines, and RepeatedUpdateCheck does not end the job for this order of append, read and rewrite.
# CONTROL=1 does not kill the worker.
source "$(dirname "$0")/../../lib/single_host.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdlib.h>
#include "fault.h"
int main(int argc, char** argv) {
  int rank, task = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 0; index < 2; ++index) if (rank) {
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (system("echo 0 >> peaks.txt && sort -n peaks.txt -o peaks.txt") != 0) task = -1;
    if (index == 1) kill_process_once();
    MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  } else {
    MPI_Send(&task, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    MPI_Recv(&task, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  return MPI_Finalize();
}
C
compile_program model.c model
seq 30000 > peaks.txt
write_reissue_site 1
run_job $hang_timeout --config sites.toml -- ./model
require_death
record_count=$(grep -cx 0 peaks.txt)
((record_count == 2)) && report_pass "exit status $exit_status, and each record is there once"
report_failure "exit status $exit_status, and two tasks have left $record_count records"
