#!/bin/bash
# A wrapper pipes a line into an MPI program. Rank 0 starts a helper that does not end by itself, such as a monitor, and
# that inherits this pipe. The program finishes at once.
# Expected: exit status 0, without waiting for the end of the helper.
# CONTROL=1 gives the helper /dev/null as its standard input.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0 && fork() == 0) {
    if (!IS_CONTROL || freopen("/dev/null", "r", stdin)) execlp("sleep", "sleep", "1000", NULL);
    _exit(1);
  }
  return MPI_Finalize();
}
C
compile_program model.c model "-DIS_CONTROL=${CONTROL:-0}"
run_job $hang_timeout --workers 1 -- sh -c 'echo valley.par | ./model'
((exit_status == 0)) && report_pass "the job ended after $elapsed_ms ms"
report_failure "exit status $exit_status (124 is a timeout)"
