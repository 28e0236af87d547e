#!/bin/bash
# `metacomm node` starts a master-worker program under [mpi_reissue]. The worker reads an input file at its start. While
# rank 0 prepares its tasks, the user stops the command of its host, corrects the input, and repeats that command.
# Expected: rank 0 never prints "result 100", which is from the old input.
# CONTROL=1 stops and repeats both commands.
# The old input is never used. But if the worker notices rank 0's death first, its command ends, and the new rank 0 waits for it.
# Expected failure: race
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, value = 0, task = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (fscanf(fopen("input", "r"), "%d", &value) != 1) return 1;
  fclose(fopen(rank == 0 ? "started0" : "started1", "w"));
  if (rank == 1) {
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    value *= task;
    MPI_Send(&value, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    MPI_Recv(&task, 1, MPI_INT, 0, 3, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    while (access("gate", F_OK) != 0) usleep(10000);
    MPI_Send(&task, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    MPI_Recv(&value, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("result %d\n", value);
    fflush(stdout);
    MPI_Send(&task, 1, MPI_INT, 1, 3, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
C
compile_program model.c model
export HOME=$work_directory
cat > sites.toml <<TOML
master_host = "127.0.0.1"
log_replicas = 0
reissue_timeout = "3s"
[[site]]
name = "lab"
launcher = "manual"
hosts = ["127.0.0.2"]
gateway_hosts = ["${GATEWAY_HOST:-127.0.0.1}"]
first_port = $(choose_first_port)
[mpi_reissue]
task_tags = [1]
result_tags = [2]
TOML
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
start_node() {
  metacomm node --job job --host "127.0.0.$1" --output "$PWD/results" -- ./model > "$1.log" 2>&1 &
  node_pids[$1]=$!
}
stop_node() { kill "${node_pids[$1]}"; wait "${node_pids[$1]}"; }
has_outcome() { grep -q '^result' 1.log || ! kill -0 "${node_pids[1]}" 2> /dev/null; }

echo 100 > input
start_node 1
start_node 2
wait_until $hang_timeout test -e started0 -a -e started1 || report_setup_error "the ranks did not start: $(tail -n 1 1.log)"
stop_node 1
echo 200 > input
[ "${CONTROL:-0}" != 1 ] || { stop_node 2; start_node 2; }
start_node 1
touch gate
wait_until $hang_timeout has_outcome || report_failure "the job hangs: $(tail -qn 1 1.log 2.log)"
# The mark covers only the hang, and a set-up error fails the test despite it.
grep -q '^result 100' 1.log && report_setup_error "rank 0 has received the result of the old input"
[ "${CONTROL:-0}" != 1 ] || grep -q '^result 200' 1.log || report_failure "no result: $(tail -n 1 1.log)"
report_pass "rank 0 has no old result: $(tail -n 1 1.log)"
