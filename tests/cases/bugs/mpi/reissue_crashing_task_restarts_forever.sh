#!/bin/bash
# A worker acknowledges each task with a first result message, checks with MPI_Iprobe whether rank 0 has cancelled it,
# and then computes and sends the value. Task 5 crashes every process. The table has the default result_messages.
# Expected: a nonzero exit status after 3 crashes.
# CONTROL=1 omits the call of MPI_Iprobe.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
enum { TASK_TAG = 1, RESULT_TAG = 2, STOP_TAG = 3, CANCEL_TAG = 4, TASK_COUNT = 10, CRASHING_TASK = 5 };
static void run_master(void) {
  for (int task = 1, value; task <= TASK_COUNT; ++task) {
    MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
    MPI_Recv(&value, 1, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(&value, 1, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Send(NULL, 0, MPI_INT, 1, STOP_TAG, MPI_COMM_WORLD);
}
static void run_worker(void) {
  for (int task, is_cancelled = 0;;) {
    MPI_Status status;
    MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (status.MPI_TAG == STOP_TAG) return;
    MPI_Send(&task, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
    if (!IS_CONTROL) MPI_Iprobe(0, CANCEL_TAG, MPI_COMM_WORLD, &is_cancelled, MPI_STATUS_IGNORE);
    if (task == CRASHING_TASK) {
      fputs("task crashes\n", stderr);
      raise(SIGSEGV);
    }
    int value = task * task;
    MPI_Send(&value, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
  }
}
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  rank == 0 ? run_master() : run_worker();
  return MPI_Finalize();
}
C
ulimit -c 0
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
grep -x 'task crashes' stderr > crashes || report_setup_error "task 5 did not run: $(get_error_line)"
summary="$(wc -l < crashes) crashes in task 5 (max_attempts is 3), exit status $exit_status"
((exit_status == 1 || exit_status == 2)) && (($(wc -l < crashes) <= 6)) && report_pass "$summary"
report_failure "$summary"
