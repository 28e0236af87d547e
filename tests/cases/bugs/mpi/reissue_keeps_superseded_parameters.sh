#!/bin/bash
# In each of 300 generations, rank 0 sends a worker 1 MB of parameters, 5 tasks, and a message that ends the generation.
# The table declares the parameters persistent, and the tag of that message a stop tag. No fault is injected.
# Expected: a peak resident size below 100 MB on rank 0.
# CONTROL=1 declares the stop tag persistent too.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <sys/resource.h>
enum { TASK_TAG = 1, RESULT_TAG = 2, END_TAG = 3, PARAMETER_TAG = 4, GENERATION_COUNT = 300, PARAMETER_COUNT = 131072 };
static double parameters[PARAMETER_COUNT], answer;
static void run_master(void) {
  for (int generation = 1; generation <= GENERATION_COUNT; ++generation) {
    parameters[0] = generation;
    MPI_Send(parameters, PARAMETER_COUNT, MPI_DOUBLE, 1, PARAMETER_TAG, MPI_COMM_WORLD);
    for (int task = 0; task < 5; ++task) {
      MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
      MPI_Recv(&answer, 1, MPI_DOUBLE, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Send(NULL, 0, MPI_INT, 1, END_TAG, MPI_COMM_WORLD);
  }
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("%ld\n", usage.ru_maxrss / 1024);
}
static void run_worker(void) {
  do {
    MPI_Status status;
    MPI_Recv(parameters, PARAMETER_COUNT, MPI_DOUBLE, 0, PARAMETER_TAG, MPI_COMM_WORLD, &status);
    for (int task; MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status), status.MPI_TAG == TASK_TAG;) {
      answer = parameters[0] * task;
      MPI_Send(&answer, 1, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
    }
  } while (parameters[0] < GENERATION_COUNT);
}
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  rank == 0 ? run_master() : run_worker();
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1 'stateless_workers = true' 'task_tags = [1]' 'result_tags = [2]' 'result_messages = 1' 'stop_tags = [3]' \
  "persistent_tags = [$([ "${CONTROL:-0}" != 1 ] || echo '3, ')4]"
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0)) || report_setup_error "exit status $exit_status: $(get_error_line)"
(($(cat stdout) < 100)) && report_pass "rank 0 has a peak resident size of $(cat stdout) MB"
report_failure "rank 0 has a peak resident size of $(cat stdout) MB; expected less than 100 MB"
