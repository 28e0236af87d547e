#!/bin/bash
# `mpiexec.metacomm -n 2 ./model > result.txt` runs while the disk of result.txt is full. /dev/full stands for that
# disk. Rank 0 prints the answer, and checks fflush.
# Expected: a nonzero status, or a message.
# CONTROL=1 writes to a file on a disk with free space.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0 && (puts("peak 42") < 0 || fflush(stdout) != 0)) MPI_Abort(MPI_COMM_WORLD, 1);
  return MPI_Finalize();
}
C
compile_program model.c model
[ -c /dev/full ] || report_setup_error "/dev/full is missing"
timeout -k 5 $hang_timeout mpiexec.metacomm -n 2 ./model > "$(is_control && echo result.txt || echo /dev/full)" 2> stderr
exit_status=$?
((exit_status != 124)) || report_setup_error "mpiexec.metacomm did not end"
((exit_status == 0)) && grep -qsx 'peak 42' result.txt && report_pass "result.txt has the answer"
! is_control || report_setup_error "result.txt lacks the answer: $(tail -n 1 stderr)"
((exit_status != 0)) && report_pass "exit status $exit_status: $(tail -n 1 stderr)"
report_failure "exit status 0 with $(wc -c < stderr) bytes of messages, although the output was not written"
