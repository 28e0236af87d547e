#!/bin/bash
# A worker loads its data for 3 s before MPI_Init, with reissue_timeout = "3s"; by default, 18 s would do. Its site is
# cut off for longer than site_autonomy, so the rank moves to the master's site.
# Expected: the total 5050, while the site is still cut off.
# CONTROL=1 loads the data after MPI_Init.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
enum { TASK_TAG = 1, RESULT_TAG = 2, STOP_TAG = 3, TASK_COUNT = 100 };
static void run_master(int worker_count) {
  int total = 0;
  for (int task = 1, answer; task <= TASK_COUNT; ++task) {
    MPI_Send(&task, 1, MPI_INT, 1 + task % worker_count, TASK_TAG, MPI_COMM_WORLD);
    MPI_Recv(&answer, 1, MPI_INT, MPI_ANY_SOURCE, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    total += answer;
    if (task == 10) fclose(fopen("has_started", "w"));
  }
  for (int worker = 1; worker <= worker_count; ++worker) MPI_Send(NULL, 0, MPI_INT, worker, STOP_TAG, MPI_COMM_WORLD);
  printf("%d\n", total);
  fflush(stdout);
}
static void run_worker(void) {
  for (int task;;) {
    MPI_Status status;
    MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (status.MPI_TAG == STOP_TAG) return;
    usleep(50000);
    MPI_Send(&task, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
  }
}
int main(int argc, char** argv) {
  int rank, size;
  FILE* file = fopen("starts", "a");
  fputs("start\n", file);
  fclose(file);
  if (!IS_CONTROL) sleep(3);
  MPI_Init(&argc, &argv);
  if (IS_CONTROL) sleep(3);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  rank == 0 ? run_master(size - 1) : run_worker();
  return MPI_Finalize();
}
C
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
cat > sites.toml <<'TOML'
reissue_timeout = "3s"
site_autonomy = "3s"
[[site]]
name = "home"
workers = 1
[[site]]
name = "away"
workers = 1
[[link]]
sites = ["home", "away"]
emulate = { bandwidth = "20Mbit/s", delay = "5ms" }
[mpi_reissue]
task_tags = [1]
result_tags = [2]
TOML
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out -- ./model > stdout 2> stderr &
wait_until $hang_timeout test -e has_started || report_setup_error "the job did not start: $(tail -n 1 stderr)"
metacomm testbed cut out away > /dev/null || report_setup_error "metacomm testbed cut failed"
wait_until $hang_timeout grep -qx 5050 stdout && report_pass "the total is 5050, after $(wc -l < starts) process starts"
report_failure "no total after the cut, and $(wc -l < starts) process starts; expected 5050 after 4 starts"
