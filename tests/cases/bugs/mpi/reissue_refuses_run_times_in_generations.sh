#!/bin/bash
# Each answer holds a time, so the configuration has result_tolerance = inf. The task -1
# ends each of 3 generations. The worker is killed once, in the second. The job ends with "its answer differs from the
# part that rank 0 has already received; set result_messages", which is set.
# Expected: exit status 0 and the total 45 with varying_values, and a refusal that names that key without it.
# CONTROL=1 kills no worker.
# Also passes with STATELESS_WORKERS=1.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_TAG = 1, RESULT_TAG };
static int rank;
static int transfer_task(int task) {
  if (rank == 0) MPI_Send(&task, 1, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
  if (rank == 1) MPI_Recv(&task, 1, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return task;
}
int main(int argc, char** argv) {
  double total = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 0; generation < 3; ++generation) {
    for (int index = 1, task; (task = transfer_task(index <= 3 ? 3 * generation + index : -1)) != -1; ++index) {
      if (rank == 1 && task == 6) kill_process_once();
      double answer[2] = {task, MPI_Wtime()};
      if (rank == 1) MPI_Send(answer, 2, MPI_DOUBLE, 0, RESULT_TAG, MPI_COMM_WORLD);
      if (rank == 0) MPI_Recv(answer, 2, MPI_DOUBLE, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      total += answer[0];
    }
  }
  if (rank == 0) printf("%g\n", total);
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]' 'result_messages = 1'
if [ "${CONTROL:-0}" != 1 ]; then
  sed -i '1i result_tolerance = 0' sites.toml
  run_job $hang_timeout --config sites.toml -- ./model
  ((exit_status == 1)) && grep -q varying_values stderr || report_failure "undeclared times gave exit status $exit_status"
  rm -r has_died
  sed -i 1d sites.toml
fi
echo 'varying_values = [1]' >> sites.toml
sed -i '1i result_tolerance = inf' sites.toml
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 45 ] && report_pass "the total is 45"
report_failure "exit status $exit_status: $(get_error_line)"
