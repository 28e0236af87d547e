#!/bin/bash
# Rank 0 sends parameters, with a persistent tag, before each of 5 generations of 4 tasks, and replies to every second
# result. The worker receives with MPI_ANY_TAG, and is killed once, in the fourth generation. Its replay has a reply
# without the task before it, so it takes that reply for a task, and rank 0 gets answers for the wrong tasks.
# Expected: exit status 0, and no wrong answer.
# CONTROL=1 leaves out persistent_tags.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

CONTROL=0 write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG, PARAMETER_TAG, REPLY_TAG, STOP_TAG };
static MPI_Status status;
static void send_value(int value, int rank, int tag) { MPI_Send(&value, 1, MPI_INT, rank, tag, MPI_COMM_WORLD); }
static int receive_value(int rank) {
  int value;
  MPI_Recv(&value, 1, MPI_INT, rank, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
  return value;
}
int main(int argc, char** argv) {
  int rank, parameter = 0, wrong_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 1; rank == 0 && generation <= 5; ++generation) {
    send_value(parameter = 10000 * generation, 1, PARAMETER_TAG);
    for (int task = 100 * generation; task % 100 < 4; ++task) {
      send_value(task, 1, TASK_TAG);
      const int answer = receive_value(1);
      wrong_count += answer != parameter + task;
      if (answer % 2 == 0) send_value(0, 1, REPLY_TAG);
    }
    printf("%d\n", wrong_count);
    fflush(stdout);
  }
  if (rank == 0) send_value(0, 1, STOP_TAG);
  for (int value; rank == 1 && (value = receive_value(0), status.MPI_TAG != STOP_TAG);) {
    if (status.MPI_TAG == PARAMETER_TAG) {
      parameter = value;
      continue;
    }
    if (value == 403) kill_process_once();
    send_value(parameter + value, 0, RESULT_TAG);
    if ((parameter + value) % 2 == 0) receive_value(0);
  }
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
[ -n "${CONTROL:-}" ] || echo 'persistent_tags = [3]' >> sites.toml
run_job $hang_timeout --config sites.toml -- ./model
[ -e has_died ] || report_setup_error "no worker was killed"
wrong_count=$(tail -n 1 stdout)
((exit_status == 0)) && [ "$wrong_count" = 0 ] && report_pass "all 20 answers are correct"
report_failure "exit status $exit_status (124 is a timeout), with $wrong_count wrong answers: $(get_error_line)"
