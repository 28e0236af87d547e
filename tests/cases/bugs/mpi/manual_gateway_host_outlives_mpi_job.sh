#!/bin/bash
# A manual site runs an MPI program with `metacomm node` on each host. One host has the gateways and no rank. No fault
# is injected, and reissue_timeout is 1 s.
# Expected: every `metacomm node` ends soon after the ranks.
# CONTROL=1 puts the gateways on a host with a rank.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank, sum;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("sum %d\n", sum);
  return MPI_Finalize();
}
C
compile_program model.c model
export HOME=$work_directory
hosts=(127.0.0.{1,3,4,2})
[ "${CONTROL:-0}" != 1 ] || unset 'hosts[3]'
cat > sites.toml <<TOML
master_host = "127.0.0.1"
reissue_timeout = "1s"
log_replicas = 0
[[site]]
name = "lab"
launcher = "manual"
hosts = ["127.0.0.3", "127.0.0.4"]
gateway_hosts = ["${hosts[-1]}"]
first_port = $(choose_first_port)
TOML
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
for host in "${hosts[@]}"; do
  metacomm node --job job --host "$host" --output "$PWD/results" -- ./model > "$host.log" 2>&1 &
done
wait_until $hang_timeout grep -qs 'sum 3' 127.0.0.1.log || report_setup_error "no result: $(tail -n 1 127.0.0.1.log)"
wait_until 45 has_no_background_jobs && report_pass "every command has ended with the job"
report_failure "$(jobs -pr | wc -l) of ${#hosts[@]} commands still run 45 s after the job's end"
