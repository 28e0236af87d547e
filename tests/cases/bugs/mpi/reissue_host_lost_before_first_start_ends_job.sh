#!/bin/bash
# Promise (docs/mpi-reissue.md): a dead worker is restarted under its rank, on another host if necessary. The job still
# ends if rank 0 dies, or if one task kills its worker `max_attempts` times.
# Trigger: one of three worker hosts is lost before its agent has reported its rank. The other ranks are running.
# Expected: exit status 0 and the right total.
# Likely cause: JobMonitor::CheckStartFailures ends an MPI job if any rank has never run, also under [mpi_reissue]. The
# gateways' RankRestarter moves only ranks that have connected once.
# CONTROL=1 loses the same host once its rank has started.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, size, task, total = 0;
  MPI_Status status;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == 0) {
    for (int worker = 1; worker < size; ++worker) MPI_Send(&worker, 1, MPI_INT, worker, 1, MPI_COMM_WORLD);
    for (int worker = 1; worker < size; ++worker) {
      MPI_Recv(&task, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, &status);
      total += task;
    }
    for (int worker = 1; worker < size; ++worker) MPI_Send(&task, 1, MPI_INT, worker, 9, MPI_COMM_WORLD);
    printf("total=%d\n", total);
  } else {
    while (MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status), status.MPI_TAG == 1) {
      FILE* log = fopen(argv[1], "a");
      fprintf(log, "%s\n", getenv("HISTORY_HOST"));
      fclose(log);
      sleep(4);
      task *= 7;
      MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    }
  }
  return MPI_Finalize();
}
C
compile_program model.c model
: > task_hosts
program=("$work_directory/model" "$work_directory/task_hosts")
write_settings 'log_replicas = 0' '[mpi_reissue]' 'task_tags = [1]' 'result_tags = [2]'
add_ssh_site a 9000 127.0.0.{2..4}
[ -n "${CONTROL:-}" ] || kill_host 127.0.0.4
start_run 127.0.0.1
if [ -n "${CONTROL:-}" ]; then
  wait_until $hang_timeout grep -q 127.0.0.4 task_hosts || report_setup_error "the rank of 127.0.0.4 has not started"
  kill_host 127.0.0.4
fi
wait_for_exit $hang_timeout
[ $exit_status = 0 ] && grep -q total=42 127.0.0.1.log && report_pass "exit status 0, with the right total"
report_failure "exit status $exit_status, after $(wc -l < task_hosts) tasks had started: $(tail -n 1 127.0.0.1.log)"
