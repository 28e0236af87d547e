#!/bin/bash
# Under [mpi_reissue], the host that runs one valid task of 6 s reboots three times.
# Expected: status 0 and the right answer.
# CONTROL=1 has two reboots.
source "$(dirname "$0")/../../lib/hosts.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, size, task = 21;
  MPI_Status status;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == 0) {
    MPI_Send(&task, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    MPI_Recv(&task, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, &status);
    for (int worker = 1; worker < size; ++worker) MPI_Send(&task, 1, MPI_INT, worker, 9, MPI_COMM_WORLD);
    printf("answer=%d\n", task);
  } else {
    while (MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status), status.MPI_TAG == 1) {
      char path[4096];
      snprintf(path, sizeof path, "%s/%s %d", argv[1], getenv("HISTORY_HOST"), getpid());
      mkdir(path, 0700);
      sleep(6);
      task *= 2;
      MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    }
  }
  return MPI_Finalize();
}
C
compile_program model.c model
mkdir task_hosts
program=("$work_directory/model" "$work_directory/task_hosts")
write_site ssh 127.0.0.{4,5,6,7}
printf 'gateway_hosts = ["127.0.0.2", "127.0.0.3"]\n[mpi_reissue]\ntask_tags = [1]\nresult_tags = [2]\n' >> sites.toml
start_run 127.0.0.1
has_started() { (($(find task_hosts -mindepth 1 | wc -l) >= $1)); }
for attempt in 1 2 $(is_control || echo 3); do
  wait_until $hang_timeout has_started $attempt || report_setup_error "attempt $attempt has not started: $(tail -n 1 127.0.0.1.log)"
  read -r host pid < <(find task_hosts -mindepth 1 -printf '%T@ %f\n' | sort -n | tail -n 1 | cut -d' ' -f2-)
  # The rank may have moved to the host of rank 0, where only its process is killed.
  if [ $host = 127.0.0.1 ]; then kill -KILL $pid; else kill_host $host; restore_host $host; fi
done
wait_for_exit $hang_timeout
[ $exit_status = 0 ] && grep -q answer=42 127.0.0.1.log && report_pass "exit status 0, with the right answer"
report_failure "exit status $exit_status: $(grep -m 1 max_attempts 127.0.0.1.log || tail -n 1 127.0.0.1.log)"
