# A master-worker program with 4 generations of 6 tasks, whose protocol is selected by OPTIONS.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
source "$library_directory/reissue.sh"

# check_generations KILLED_TASK OPTIONS kills the worker once in KILLED_TASK, and ends the case.
check_generations() {
  write_fault_header
  cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG, REQUEST_TAG, ACKNOWLEDGEMENT_TAG, STOP_TAG };
enum { REQUESTS = 1, ACKNOWLEDGEMENTS = 2, BARRIERS = 4, FILTER = 8, POLLING = 16, NUMBERED_END = 32, TAGGED_END = 64,
       WILDCARD = 128 };
static void send_value(int value, int rank, int tag) { MPI_Send(&value, 1, MPI_INT, rank, tag, MPI_COMM_WORLD); }
static int receive_value(int rank, int tag) {
  int value, has_message;
  if (rank == 0 && OPTIONS & POLLING)
    while (MPI_Iprobe(rank, tag, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE), !has_message) usleep(100);
  MPI_Recv(&value, 1, MPI_INT, rank, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return value;
}
static int has_result(int task) { return !(OPTIONS & FILTER) || task % 3 != 2; }
static void send_task(int task, int tag) {
  if (OPTIONS & REQUESTS) receive_value(1, REQUEST_TAG);
  send_value(task, 1, tag);
}
static int run_master(int generation) {
  int error_count = 0;
  for (int task = 6 * generation - 5; task <= 6 * generation; ++task) {
    send_task(task, TASK_TAG);
    if (!has_result(task)) continue;
    error_count += receive_value(1, RESULT_TAG) != task;
    if (OPTIONS & ACKNOWLEDGEMENTS) send_value(0, 1, ACKNOWLEDGEMENT_TAG);
  }
  send_task(OPTIONS & NUMBERED_END ? -generation : -1, OPTIONS & TAGGED_END ? STOP_TAG : TASK_TAG);
  return error_count;
}
static int run_worker(void) {
  for (;;) {
    if (OPTIONS & REQUESTS) send_value(0, 0, REQUEST_TAG);
    const int task = receive_value(0, OPTIONS & TAGGED_END ? MPI_ANY_TAG : TASK_TAG);
    if (task < 0) return 0;
    if (task == KILLED_TASK) kill_process_once();
    if (!has_result(task)) continue;
    send_value(task, 0, RESULT_TAG);
    if (OPTIONS & ACKNOWLEDGEMENTS) receive_value(0, OPTIONS & WILDCARD ? MPI_ANY_TAG : ACKNOWLEDGEMENT_TAG);
  }
}
int main(int argc, char** argv) {
  int rank, error_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 1; generation <= 4; ++generation) {
    error_count += rank == 0 ? run_master(generation) : run_worker();
    if (OPTIONS & BARRIERS) MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) printf("%d\n", error_count);
  return MPI_Finalize();
}
C
  compile_program model.c model "-DKILLED_TASK=$1" "-DOPTIONS=($2)"
  write_reissue_site 1 'task_tags = [1]' 'result_tags = [2, 3]'
  run_job $hang_timeout --config sites.toml -- ./model
  require_death
  ((exit_status == 0)) && [ "$(cat stdout)" = 0 ] && report_pass "all results are correct"
  report_failure "exit status $exit_status (124 is a timeout): $(get_error_line)"
}
