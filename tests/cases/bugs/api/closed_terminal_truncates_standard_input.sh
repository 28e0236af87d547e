#!/bin/bash
# Rank 0 of an MPI program reads its tasks from standard input as it hands them out: `metacomm run -- ./model <
# tasks.txt`, with 100,000 lines. The user closes the terminal, which sends SIGHUP to `run`, and later repeats the
# command to reattach.
# Expected: rank 0 reads all 100,000 tasks, or the job has a nonzero status.
# CONTROL=1 leaves the terminal open.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank;
  long task, task_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  while (rank == 0 && scanf("%ld", &task) == 1) {
    if (++task_count != 10) continue;
    fclose(fopen("has_started", "w"));
    while (access("may_continue", F_OK) != 0) usleep(10000);  /* A long task. */
  }
  if (rank == 0 && ferror(stdin)) MPI_Abort(MPI_COMM_WORLD, 1);
  if (rank == 0) printf("%ld\n", task_count);
  return MPI_Finalize();
}
C
compile_program model.c model
seq 100000 > tasks.txt
# start_run starts `run` in the background, with the default action for SIGHUP.
start_run() {
  env --default-signal=HUP metacomm run --quiet --output out --workers 1 -- ./model < tasks.txt > stdout 2> stderr &
  job_pid=$!
}
start_run
wait_until $hang_timeout test -e has_started || report_setup_error "rank 0 did not start: $(tail -n 1 stderr)"
if ! is_control; then
  kill -HUP $job_pid
  wait $job_pid 2> /dev/null
  start_run
  wait_until $hang_timeout grep -q reattached stderr || report_setup_error "the repeated command did not reattach: $(tail -n 1 stderr)"
fi
touch may_continue
wait_until $hang_timeout has_no_background_jobs || report_setup_error "the job did not end"
wait_for_job
((exit_status != 0)) && ! is_control && report_pass "exit status $exit_status: $(tail -n 1 stderr)"
require_success "the run"
[ "$(cat stdout)" = 100000 ] && report_pass "rank 0 read all 100000 tasks"
report_failure "exit status 0; rank 0 read $(cat stdout) of 100000 tasks"
