#!/bin/bash
# Under an empty [mpi_reissue], a task claims its input of 170 kB by moving it from inbox/ to done/. The
# worker is killed in its first task, before it answers. The restart removes the new name, and cannot restore the old one, so the
# only copy of the user's input is gone.
# Breaks M13, and the rule that a death leaves every file as in a run without it, or undamaged.
# Expected: the input exists under one of its names.
# Cause: FileHandover::UndoUnloggedChanges (src/launcher/process/file_handover.cc) removes each file that was created after the last
# event, also the target of a rename, although FileHistory keeps only 64 KiB of a removed source.
# CONTROL=1 does not kill the worker.
source "$(dirname "$0")/../../lib/single_host.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
int main(int argc, char** argv) {
  int rank, task = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank) {
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    rename("inbox/gauge.txt", "done/gauge.txt");
    kill_process_once();
    MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  } else {
    MPI_Send(&task, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    MPI_Recv(&task, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  return MPI_Finalize();
}
C
compile_program model.c model
mkdir inbox "done"
seq 30000 > inbox/gauge.txt
write_reissue_site 1
run_job $hang_timeout --config sites.toml -- ./model
require_death
[ "$(cat inbox/gauge.txt done/gauge.txt 2> /dev/null)" = "$(seq 30000)" ] && report_pass "exit status $exit_status, and the input exists"
report_failure "exit status $exit_status, and neither inbox nor done has the input"
