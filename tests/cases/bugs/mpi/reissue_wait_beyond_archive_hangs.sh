#!/bin/bash
# As reissue_counted_loop_hangs_after_death_in_first_generation.sh, with tasks of 24 MB, which is too much for a complete
# replay.
# Expected: the total 78, or an error.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/reissue.sh"

write_fault_header
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include "fault.h"
static int rank;
static MPI_Comm comm;
static int transfer_value(int value, int sender) {
  static int message[6000000];
  const int length = sender == 0 ? 6000000 : 1;
  message[0] = value;
  if (rank == sender) MPI_Send(message, length, MPI_INT, 1 - sender, 1 + sender, comm);
  if (rank != sender) MPI_Recv(message, length, MPI_INT, sender, 1 + sender, comm, MPI_STATUS_IGNORE);
  return message[0];
}
int main(int argc, char** argv) {
  int total = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 1; index <= 12; ++index) {
    if (index % 4 == 1) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    const int task = transfer_value(index, 0);
    if (rank == 1 && task == 4) kill_process_once();
    total += transfer_value(task, 1);
    if (index % 4 == 0) MPI_Comm_free(&comm);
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
((exit_status == 0)) && [ "$(cat stdout)" = 78 ] && report_pass "the total is 78"
((exit_status == 1)) && grep -q 'this worker was restarted' stderr && report_pass "refused: $(get_error_line)"
report_failure "exit status $exit_status (124 is a timeout); expected the total 78, or an error"
