#!/bin/bash
# Under an empty [mpi_reissue], a task creates its directory with a subdirectory that stays empty, and writes its result there. It
# does nothing if the directory exists. The worker is killed before it answers. The restart removes the result but keeps the
# directory, and the job ends with status 0 without that result.
# Breaks M13, and the rule that a death leaves every file as in a run without it.
# Expected: the result file exists, or the status is nonzero.
# Cause: FileHandover::RemoveEmptiedDirectories (src/launcher/process/file_handover.cc) keeps a directory that never had a file, and so
# its parent, whose files UndoUnloggedChanges has removed.
# CONTROL=1 does not kill the worker.
source "$(dirname "$0")/../../lib/single_host.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
#include "fault.h"
int main(int argc, char** argv) {
  int rank, task = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank) {
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (mkdir("run1", 0777) == 0 && mkdir("run1/restart", 0777) == 0) {
      FILE* result = fopen("run1/peak.txt", "w");
      fputs("42\n", result);
      fclose(result);
    }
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
write_reissue_site 1
run_job $hang_timeout --config sites.toml -- ./model
require_death
[ -s run1/peak.txt ] || ((exit_status != 0)) && report_pass "exit status $exit_status, with the files $(echo run1/*)"
report_failure "exit status 0, but run1 exists without its result"
