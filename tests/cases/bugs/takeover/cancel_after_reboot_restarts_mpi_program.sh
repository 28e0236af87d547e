#!/bin/bash
# The host of `metacomm run` reboots during an MPI job with an ssh site. Rank 0 had written results to its own file. On the returned
# host, `metacomm cancel` prints "The job has stopped. Saved results are kept.", with status 0. But it has started the program
# again from its beginning, and the new rank 0 has truncated that file. Release 0.5.0 starts nothing.
# Promise L14 (no command deletes a file that metacomm did not write); cancel only stops a job.
# Expected: no rank starts, and the file is unchanged.
# Cause: CancelJob (src/launcher/supervisor/control.cc) calls StartSupervisor for has_orphaned_hosts before it queues kCancel, and
# that supervisor starts every process of the plan.
# CONTROL=1 leaves out the reboot.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    FILE* results = fopen(argv[1], "w");
    while (access(argv[2], F_OK) != 0) usleep(100000);
    fputs("the results of two days\n", results);
    fflush(results);
  }
  for (;;) pause();
}
C
compile_program model.c model
write_settings
printf '[[site]]\nname = "lab"\nworkers = 1\naddress = "127.0.0.1"\nfirst_port = 20000\n' >> sites.toml
add_ssh_site campus 21000 127.0.0.2
program=("$work_directory"/{model,results.txt,has_computed})
# The cancellation may precede the new rank's first statement.
for trial in 1 2 3 4; do
  output_directory=$work_directory/home/out$trial
  rm -f results.txt
  touch has_computed
  start_run 127.0.0.1
  wait_until $hang_timeout test -s results.txt || report_setup_error "rank 0 has written nothing: $(tail -n 1 127.0.0.1.log)"
  rm has_computed
  if [ -z "${CONTROL:-}" ]; then
    kill_host 127.0.0.1
    restore_host 127.0.0.1
  fi
  run_on_host 127.0.0.1 timeout $hang_timeout metacomm cancel "$output_directory" > cancel.log 2>&1
  exit_status=$?
  [ -s results.txt ] || report_failure "cancel has status $exit_status, and has emptied the program's file: $(tail -n 1 cancel.log)"
  kill_host 127.0.0.2
  restore_host 127.0.0.2
done
report_pass "the program's file is unchanged"
