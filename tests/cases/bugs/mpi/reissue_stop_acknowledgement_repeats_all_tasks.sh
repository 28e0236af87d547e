#!/bin/bash
# Rank 0 stops each worker with the task value -1, which the worker acknowledges with a constant. Rank 1 is killed once, in
# its 5th of 40 tasks. The constant may be a report, so rank 1 is replaced by a process that repeats all 40 tasks while
# the job waits. The job takes twice as long.
# Expected: at most 5 tasks are repeated.
# CONTROL=1 sets stop_tags.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, task, result, sum = 0, task_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    for (task = 1; task <= 40; ++task) {
      for (int worker = 1; worker <= 2; ++worker) MPI_Send(&task, 1, MPI_INT, worker, 1, MPI_COMM_WORLD);
      for (int worker = 1; worker <= 2; ++worker) {
        MPI_Recv(&result, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        sum += result;
      }
    }
    task = -1;
    for (int worker = 1; worker <= 2; ++worker)
      MPI_Sendrecv(&task, 1, MPI_INT, worker, 1, &result, 1, MPI_INT, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("%d\n", sum);
    return MPI_Finalize();
  }
  do {
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (task == 5 && rank == 1 && mkdir("has_died", 0700) == 0) raise(SIGKILL);
    if (task > 0) {
      if (++task_count > MAX_TASK_COUNT) raise(SIGKILL);
      FILE* file = fopen("executions", "a");
      fprintf(file, "%d\n", task);
      fclose(file);
    }
    result = task > 0 ? 2 * task : -1;
    MPI_Send(&result, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  } while (task > 0);
  return MPI_Finalize();
}
C
# MAX_TASK_COUNT=30 kills each process of rank 1 after 30 tasks, as a memory leak does.
compile_program model.c model -DMAX_TASK_COUNT="(rank == 1 ? ${MAX_TASK_COUNT:-1000} : 1000)"
printf '[[site]]\nname = "lab"\nworkers = 2\n[mpi_reissue]\nstateless_workers = true\ntask_tags = [1]\nresult_tags = [2]\n' > sites.toml
[ "${CONTROL:-0}" != 1 ] || echo 'stop_tags = [9]' >> sites.toml
run_job $hang_timeout --config sites.toml -- ./model
[ -d has_died ] || report_setup_error "no worker has died: $(tail -n 1 stderr)"
((exit_status == 0)) && [ "$(cat stdout)" = 3280 ] || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
repeated_count=$(($(wc -l < executions) - 80))
rerun_without_declaration ./model
if [ -n "${MAX_TASK_COUNT:-}" ]; then
  ((exit_status == 1)) && [ ! -s stdout ] && grep -q 'has died 3 times' stderr
else
  ((exit_status == 0)) && [ "$(cat stdout)" = 3280 ]
fi || report_failure "without stateless_workers, the exit status is $exit_status: $(get_error_line)"
((repeated_count <= ${MAX_REPEATED_COUNT:=5})) && report_pass "$repeated_count tasks were repeated"
report_failure "$repeated_count tasks were repeated; expected at most $MAX_REPEATED_COUNT"
