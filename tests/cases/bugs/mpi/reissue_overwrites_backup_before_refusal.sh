#!/bin/bash
# Under an empty [mpi_reissue], a task copies a state file of 170 kB to a backup, and then replaces the state. The worker is killed
# before it answers. The job ends with status 1, but the repeated task has already overwritten the backup with the new state, so no file has
# the earlier one. Release 0.5.0 does the same.
# Breaks M13, and the rule that a job which cannot survive a death leaves its files undamaged.
# Expected: one of the two files has the earlier state.
# Cause: RepeatedUpdateCheck (src/launcher/process/repeated_update_check.cc) lets the task read a file that the dead process has replaced
# and that cannot be restored, and ends the job only at the second change of that file.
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
  if (rank) {
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (system("cp state.txt state.bak && echo new > state.txt") != 0) task = -1;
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
seq 30000 > state.txt
write_reissue_site 1
run_job $hang_timeout --config sites.toml -- ./model
require_death
grep -qx 30000 state.* && report_pass "exit status $exit_status, and the earlier state exists"
report_failure "exit status $exit_status, and no file has the earlier state"
