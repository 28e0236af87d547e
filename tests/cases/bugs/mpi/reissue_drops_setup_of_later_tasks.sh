#!/bin/bash
# Under [mpi_reissue], an acknowledged set-up message has the task's tag. It sets a limit that affects only the days after
# the 7th. The worker is killed once, in task 6, and reproduces its last answer without that limit.
# Expected: the total 49, or a nonzero exit status.
# CONTROL=1 does not kill the worker.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
enum { TASK_TAG = 1, RESULT_TAG = 2, STOP_TAG = 3 };
static double send_request(double is_task, double value) {
  double message[] = {is_task, value}, answer;
  MPI_Send(message, 2, MPI_DOUBLE, 1, TASK_TAG, MPI_COMM_WORLD);
  MPI_Recv(&answer, 1, MPI_DOUBLE, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return answer;
}
static void run_master(void) {
  double total = send_request(0, 7);
  for (int day = 1; day <= 10; ++day) total += send_request(1, day);
  MPI_Send(&total, 0, MPI_DOUBLE, 1, STOP_TAG, MPI_COMM_WORLD);
  printf("%g\n", total);
}
static void run_worker(void) {
  for (double limit = 100, message[2];;) {
    MPI_Status status;
    MPI_Recv(message, 2, MPI_DOUBLE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (status.MPI_TAG == STOP_TAG) return;
    if (!message[0]) limit = message[1];
    if (message[1] == 6 && open("has_died", O_CREAT | O_EXCL, 0600) >= 0) raise(SIGKILL);
    double answer = message[0] * (message[1] < limit ? message[1] : limit);
    MPI_Send(&answer, 1, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
  }
}
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  rank ? run_worker() : run_master();
  return MPI_Finalize();
}
C
compile_program model.c model
! is_control || touch has_died
write_local_site 1
printf '[mpi_reissue]\ntask_tags = [1]\nresult_tags = [2]\n' >> sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 1 || exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
((exit_status == 0)) && [ "$(cat stdout)" = 49 ] && report_pass "the total is 49"
report_failure "exit status $exit_status; expected the total 49, got $(cat stdout)"
