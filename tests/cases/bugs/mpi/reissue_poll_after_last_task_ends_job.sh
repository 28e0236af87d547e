#!/bin/bash
# As reissue_poll_after_last_task_repeats_all_tasks.sh, but tasks have 36 MB, which is too much for a complete replay, and
# the last files take over 10 times reissue_timeout. The probes then end a job that has all its answers.
# Expected: exit status 0 and the sum 135, as in 0.3.0.
# CONTROL=1 sleeps without the probes.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
enum { TASK_LENGTH = 9000000 };
static int message[TASK_LENGTH];
static void compute_tasks(int scale) {
  MPI_Status status;
  int has_message;
  while (MPI_Recv(message, TASK_LENGTH, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status), status.MPI_TAG != 3) {
    int task = message[0];
    if (task == 3 && mkdir("has_died", 0700) == 0) raise(SIGKILL);
    task *= scale;
    MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  }
  for (int index = 0; index < (scale == 1 ? 500 : 5500); ++index) {
    if (!CONTROL) MPI_Iprobe(0, MPI_ANY_TAG, MPI_COMM_WORLD, &has_message, &status);
    usleep(4000);
  }
}
int main(int argc, char** argv) {
  int rank, task = 0, result, sum = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 1; generation <= 2; ++generation) {
    int scale = generation;
    MPI_Bcast(&scale, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (rank == 1) {
      compute_tasks(scale);
      continue;
    }
    while (task < 6 * generation) {
      message[0] = ++task;
      MPI_Send(message, task <= 3 ? TASK_LENGTH : 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
      MPI_Recv(&result, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      sum += result;
    }
    MPI_Send(NULL, 0, MPI_INT, 1, 3, MPI_COMM_WORLD);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("%d\n", sum);
  return MPI_Finalize();
}
C
compile_program model.c model -DCONTROL="${CONTROL:-0}"
printf '[[site]]\nname = "lab"\nworkers = 1\n[mpi_reissue]\ntask_tags = [1]\nresult_tags = [2]\nstop_tags = [3]\n' > sites.toml
sed -i '1i reissue_timeout = "2s"' sites.toml
run_job $hang_timeout --config sites.toml -- ./model
[ -d has_died ] || report_setup_error "no worker has died: $(tail -n 1 stderr)"
((exit_status == 0)) && [ "$(cat stdout)" = 135 ] && report_pass "the sum is 135"
report_failure "exit status $exit_status: $(grep -m 1 'fatal error' stderr)"
