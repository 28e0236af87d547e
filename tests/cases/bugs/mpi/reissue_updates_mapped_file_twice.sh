#!/bin/bash
# Under an empty [mpi_reissue], a task adds to a value in the worker's own small file through a shared mapping, as numpy.memmap does. The
# worker is killed before it answers. The update is applied twice, with status 0. Release 0.5.0 does the same.
# Breaks M13 (reading and changing a file that the dead process changed ends the job), and the rule that a death leaves every file as in
# a run without it.
# Expected: the update is applied once.
# Cause: RankFiles::BeginCall (src/launcher/process/rank_files.cc) records no change for a writable MAP_SHARED mapping, so it is neither
# taken back nor suspected.
# CONTROL=1 does not kill the worker.
# Expected failure: open
source "$(dirname "$0")/../../lib/single_host.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <sys/mman.h>
#include <unistd.h>
#include "fault.h"
int main(int argc, char** argv) {
  int rank, task = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank) {
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    const int descriptor = open("count.txt", O_RDWR);
    char* count = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    ++*count;
    munmap(count, 1);
    close(descriptor);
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
echo 0 > count.txt
write_reissue_site 1
run_job $hang_timeout --config sites.toml -- ./model
require_death
[ "$(cat count.txt)" = 1 ] && report_pass "exit status $exit_status, and the update is applied once"
report_failure "exit status $exit_status, and the count is $(cat count.txt) after one task"
