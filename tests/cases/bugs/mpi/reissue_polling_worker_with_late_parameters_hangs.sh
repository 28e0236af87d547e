#!/bin/bash
# In each of 3 generations, rank 0 sends the parameters, 3 tasks, and the task 0 that ends it. A worker receives the parameters
# after the generation's first task, and waits for each message with MPI_Iprobe and a sleep. It is killed once, in task 8.
# Expected: exit status 0 and the total 1845.
# CONTROL=1 kills no worker.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG, PARAMETER_TAG };
static void send_value(int value, int rank, int tag) { MPI_Send(&value, 1, MPI_INT, rank, tag, MPI_COMM_WORLD); }
static int receive_value(int rank, int tag) {
  int value, has_message;
  while (MPI_Iprobe(rank, tag, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE), !has_message) usleep(100);
  MPI_Recv(&value, 1, MPI_INT, rank, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return value;
}
static int run_master(int generation) {
  int total = 0;
  send_value(100 * generation, 1, PARAMETER_TAG);
  for (int task = 3 * generation - 2; task <= 3 * generation; ++task) {
    send_value(task, 1, TASK_TAG);
    total += receive_value(1, RESULT_TAG);
  }
  send_value(0, 1, TASK_TAG);
  return total;
}
static int run_worker(void) {
  for (int task, parameter = 0; (task = receive_value(0, TASK_TAG)) != 0;) {
    if (parameter == 0) parameter = receive_value(0, PARAMETER_TAG);
    if (task == 8) kill_process_once();
    send_value(task + parameter, 0, RESULT_TAG);
  }
  return 0;
}
int main(int argc, char** argv) {
  int rank, total = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 1; generation <= 3; ++generation) total += rank == 0 ? run_master(generation) : run_worker();
  if (rank == 0) printf("%d\n", total);
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 1845 ] && report_pass "the total is 1845"
report_failure "exit status $exit_status (124 is a timeout); expected the total 1845: $(get_error_line)"
