#!/bin/bash
# Both ranks return from MPI_Finalize. Rank 1, at an ssh site, exits with status 0. Rank 0 then takes 70 s to compute
# and write its results. Meanwhile the other site, which is no longer needed, is unreachable for 40 s, and its end of
# the ssh connection is closed, as by an sshd with ClientAliveInterval.
# Expected: exit status 0, and rank 0 writes ./results.
# CONTROL=1 has no outage.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/interruptible_ssh.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, value = 21, sum;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Reduce(&value, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  MPI_Finalize();
  if (rank != 0) return 0;
  fclose(fopen("has_finalized", "w"));
  sleep(70);
  FILE* file = fopen("results", "w");
  fprintf(file, "%d\n", sum);
  return fclose(file);
}
C
compile_program model.c model
write_interruptible_site
start_job $hang_timeout "$work_directory/model"
wait_until $hang_timeout test -e has_finalized || report_setup_error "the ranks did not finalize: $(tail -n 1 stderr)"
sleep 2
if [ "${CONTROL:-0}" != 1 ]; then
  start_outage
  close_connection
  sleep 40
  end_outage
fi
finish_job
((exit_status == 0)) && [ "$(cat results 2> /dev/null)" = 42 ] && report_pass "rank 0 has written its results"
report_failure "exit status $exit_status, results '$(cat results 2> /dev/null)' (expected 0 and 42): $(tail -n 1 stderr | cut -c 1-200)"
