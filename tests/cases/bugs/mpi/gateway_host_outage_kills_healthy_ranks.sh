#!/bin/bash
# A site has its default two gateways on one head node, and its two ranks on other hosts. The head node loses its
# network for 8 s, with reissue_timeout = "6s"; by default, 18 s would do. The ranks keep running, and reach each other.
# Expected: exit status 0 and "sum 3".
# CONTROL=1 sets gateways = 1, with the same outage.
source "$(dirname "$0")/../../lib/network.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, sum;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 150; ++step) {
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0 && step == 10) fclose(fopen("has_started", "w"));
    usleep(100000);
  }
  if (rank == 0) printf("sum %d\n", sum);
  return MPI_Finalize();
}
C
compile_program model.c model
for number in 2 3 4; do add_host $number; done
reissue_timeout=6s write_two_sites 'gateway_hosts = ["10.9.0.2"]' 'hosts = ["10.9.0.3", "10.9.0.4"]' \
  "ssh_command = [\"ssh\", \"-F\", \"$PWD/ssh/config\"]" "$([ "${CONTROL:-0}" != 1 ] || echo 'gateways = 1')"
start_job $hang_timeout "$PWD/model"
wait_until $hang_timeout test -e has_started || report_setup_error "the job did not start: $(tail -n 1 stderr)"
cut_off_host 2
sleep 8
reconnect_host 2
finish_job
((exit_status == 0)) && [ "$(cat stdout)" = "sum 3" ] && report_pass "exit status 0, with the right sum"
report_failure "exit status $exit_status: $({ grep -m 1 'declared it dead' stderr || tail -n 1 stderr; } | cut -c 1-200)"
