#!/bin/bash
# Rank 1, at an ssh site, prints 200 numbered results in 10 s. The ssh connection stalls for 3 s, is closed, and is
# opened again. A real ssh closes it after 45 s of silence.
# Expected: all 200 lines, in order; or a nonzero exit status.
# CONTROL=1 lets the stalled connection continue.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/interruptible_ssh.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 1; rank == 1 && index <= 200; ++index) {
    printf("%d\n", index);
    fflush(stdout);
    usleep(50000);
  }
  return MPI_Finalize();
}
C
compile_program model.c model
write_interruptible_site
start_job $hang_timeout "$work_directory/model"
wait_until $hang_timeout grep -qx 20 stdout || report_setup_error "rank 1 printed no 20 lines: $(tail -n 1 stderr)"
start_outage
sleep 3
end_outage
if [ "${CONTROL:-0}" = 1 ]; then kill -CONT "$(cat network.pid)"; else close_connection; fi
finish_job
((exit_status == 0)) && seq 200 | cmp -s - stdout && report_pass "all 200 lines have arrived"
((exit_status == 1)) && grep -qi output stderr && report_pass "the loss is reported: $(tail -n 1 stderr | cut -c 1-200)"
report_failure "exit status $exit_status, and $(wc -l < stdout) of 200 lines have arrived"
