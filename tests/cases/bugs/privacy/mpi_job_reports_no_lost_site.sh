#!/bin/bash
# An MPI job on two sites has a `notify` command and a reissue_timeout of 3 s. Site b is cut off, so every rank
# waits in MPI_Barrier.
# Expected: the event site_unreachable or stalled.
# CONTROL=1 runs a table in place of the MPI program.
source "$(dirname "$0")/../../lib/common.sh"

cat > barriers.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  for (int index = 0; index < 1000; ++index) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (index == 0) fclose(fopen("started", "w"));
    usleep(100000);
  }
  return MPI_Finalize();
}
C
compile_program barriers.c barriers
cat > sites.toml <<TOML
notify = ["sh", "-c", "cat >> $work_directory/events"]
reissue_timeout = "3s"
[[site]]
name = "a"
workers = 1
[[site]]
name = "b"
workers = 1
[[link]]
sites = ["a", "b"]
emulate = { delay = "5ms" }
TOML
if [ -n "${CONTROL:-}" ]; then
  { echo x; seq 1000; } > members.csv
  metacomm run --quiet --config sites.toml --output out --table members.csv -- sleep 0.3 > log 2>&1 &
  wait_until $hang_timeout has_status out "all(site['saved_count'] for site in status['sites'])"
else
  metacomm run --quiet --config sites.toml --output out -- ./barriers > log 2>&1 &
  wait_until $hang_timeout test -e started
fi || report_setup_error "the job did not start within $hang_timeout s"

metacomm testbed cut out b > /dev/null || report_setup_error "testbed cut failed"
wait_until $hang_timeout grep -qsE 'site_unreachable|stalled' events && report_pass "the cut caused an event"
report_failure "no event within $hang_timeout s of the cut; the status has" \
  "$(query_status out "status['state'], [(site['name'], site['state']) for site in status['sites']]")"
