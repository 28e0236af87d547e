#!/bin/bash
# As mpi/reissue_polling_worker_with_acknowledged_sentinel_hangs.sh, but the first tasks have 36 MB, which is too much
# for a complete replay. The restarted worker polls for a fourth generation, and the job hangs.
# Expected: the total 168, or an error.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
enum { TASK_LENGTH = 9000000 };
static int message[TASK_LENGTH];
int main(int argc, char** argv) {
  int rank, total = 0, task, result;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int generation = 0; generation < 3; ++generation) {
    for (int index = 1; rank == 0 && index <= 7; ++index) {
      message[0] = index == 7 ? -1 : 6 * generation + index;
      MPI_Send(message, generation == 0 && index <= 3 ? TASK_LENGTH : 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
      MPI_Recv(&result, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      total += result;
    }
    for (task = 0; rank == 1 && task >= 0;) {
      for (int is_ready = 0; !is_ready;) MPI_Iprobe(0, 1, MPI_COMM_WORLD, &is_ready, MPI_STATUS_IGNORE);
      MPI_Recv(message, TASK_LENGTH, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      task = message[0];
      if (task == 10) kill_process_once();
      MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    }
  }
  if (rank == 0) printf("%d\n", total);
  return MPI_Finalize();
}
C
compile_program model.c model
write_reissue_site 1 'task_tags = [1]' 'result_tags = [2]'
sed -i '1i reissue_timeout = "2s"' sites.toml
run_job $hang_timeout --config sites.toml -- ./model
require_death
((exit_status == 0)) && [ "$(cat stdout)" = 168 ] && report_pass "the total is 168"
((exit_status == 1)) && grep -q 'this worker was restarted' stderr && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status (124 is a timeout); expected the total 168, or an error"
