#!/bin/bash
# A model opens a signalfd for SIGTERM, and makes 300,000 small writes.
# Expected: it takes at most 5 times as long as without the signalfd, plus 1 s.
# CONTROL=1 has SIGUSR1 in the mask instead.
source "$(dirname "$0")/../known/known_common.sh"

cat > model.c <<'C'
#include <fcntl.h>
#include <signal.h>
#include <sys/signalfd.h>
#include <unistd.h>
int main(int argc, char** argv) {
  sigset_t mask;
  sigemptyset(&mask);
  sigaddset(&mask, SIGNAL_NUMBER);
  if (argc > 2 && signalfd(-1, &mask, 0) < 0) return 1;
  const int descriptor = creat("flow.bin", 0600);
  for (int step = 0; step < 300000; ++step) {
    if (write(descriptor, &step, sizeof step) < 0) return 1;
  }
}
C
cc model.c -o model "-DSIGNAL_NUMBER=$(is_control && echo SIGUSR1 || echo SIGTERM)" || report_setup_error "cc has failed"
write_table 1
write_local_site 1
run_job 50 --config sites.toml --table table.csv -- ./model '{x}'
require_success "the run without a signalfd"
reference_ms=$elapsed_ms
run_job 50 --config sites.toml --table table.csv -- ./model '{x}' signalfd
((elapsed_ms <= 5 * reference_ms + 1000)) && report_pass "$elapsed_ms ms, against $reference_ms ms"
report_failure "the run takes $elapsed_ms ms with a signalfd, and $reference_ms ms without"
