#!/bin/bash
# A model with four threads creates an output on a file system of 32 MiB. Then each thread writes a byte, and makes 50,000 reads.
# Expected: the reads do not stop the model: it has fewer than 20,000 voluntary context switches.
# CONTROL=1 has a file system of 2 GiB.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/single_host.sh"

mount -t tmpfs -o "size=$(is_control && echo 2g || echo 32m)" none /mnt || report_setup_error "cannot mount a tmpfs"
cat > model.c <<'C'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>
static int input_descriptor, output_descriptor;
static pthread_barrier_t barrier;
static void* run_steps(void* unused) {
  char byte = 0;
  /* A thread stops at every call until the tracer has handled its creator's stop. */
  pthread_barrier_wait(&barrier);
  if (write(output_descriptor, &byte, 1) != 1) exit(1);
  for (int step = 0; step < 50000; ++step) {
    if (read(input_descriptor, &byte, 1) != 1) exit(1);
  }
  return unused;
}
int main(void) {
  pthread_t threads[4];
  input_descriptor = open("/dev/zero", O_RDONLY);
  output_descriptor = creat("flow.bin", 0600);
  pthread_barrier_init(&barrier, NULL, 5);
  for (int index = 0; index < 4; ++index) pthread_create(&threads[index], NULL, run_steps, NULL);
  pthread_barrier_wait(&barrier);
  for (int index = 0; index < 4; ++index) pthread_join(threads[index], NULL);
  struct rusage usage;
  return getrusage(RUSAGE_SELF, &usage) < 0 || printf("%ld", usage.ru_nvcsw) < 0;
}
C
cc -pthread model.c -o model || report_setup_error "cc has failed"
write_table 1
write_local_site 1
run_job $hang_timeout --config sites.toml --scratch-directory /mnt --table table.csv -- "$PWD/model" '{x}'
require_success "the run"
export_saved_rows rows.csv
switch_count=$(cut -d, -f4 rows.csv)
summary="the model has $switch_count voluntary context switches"
[ "$switch_count" -lt 20000 ] && report_pass "$summary"
report_failure "$summary"
