#!/bin/bash
# A member starts 4,000 threads in turn, each of which appends a line to a log outside the scratch directory.
# Expected: exit status 0, and 4,000 lines.
# CONTROL=1 starts 40 threads.
# Exclusive
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
static void* append_line(void* path) {
  FILE* file = fopen(path, "a");
  if (!file || fputs("step\n", file) < 0 || fclose(file) != 0) exit(1);
  return NULL;
}
int main(int count, char** arguments) {
  for (int index = 0; index < atoi(arguments[2]); ++index) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, append_line, arguments[1]) != 0 || pthread_join(thread, NULL) != 0) return 1;
  }
  return 0;
}
C
cc model.c -o model -pthread || report_setup_error "model.c does not compile"
thread_count=$(is_control && echo 40 || echo 4000)
write_table 1
run_job $((3 * hang_timeout)) --workers 1 --table table.csv -- "$PWD/model" "$PWD/steps.log" "$thread_count"
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
line_count=$(wc -l < steps.log)
((line_count == thread_count)) && report_pass "the log has $line_count lines"
report_failure "expected $thread_count lines, got $line_count"
