#!/bin/bash
# A model opens a signalfd for SIGTERM, and makes 300,000 small writes.
# Expected: the writes do not stop the model: it has fewer than 30,000 voluntary context switches.
# CONTROL=1 has SIGUSR1 in the mask instead.
# Exclusive
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <unistd.h>
int main(void) {
  sigset_t mask;
  sigemptyset(&mask);
  sigaddset(&mask, SIGNAL_NUMBER);
  if (signalfd(-1, &mask, 0) < 0) return 1;
  const int descriptor = creat("flow.bin", 0600);
  for (int step = 0; step < 300000; ++step) {
    if (write(descriptor, &step, sizeof step) < 0) return 1;
  }
  struct rusage usage;
  return getrusage(RUSAGE_SELF, &usage) < 0 || printf("%ld", usage.ru_nvcsw) < 0;
}
C
cc model.c -o model "-DSIGNAL_NUMBER=$(is_control && echo SIGUSR1 || echo SIGTERM)" || report_setup_error "cc has failed"
write_table 1
write_local_site 1
run_job $hang_timeout --config sites.toml --table table.csv -- ./model '{x}'
require_success "the run"
export_saved_rows rows.csv
switch_count=$(cut -d, -f4 rows.csv)
summary="the model has $switch_count voluntary context switches"
[ "$switch_count" -lt 30000 ] && report_pass "$summary"
report_failure "$summary"
