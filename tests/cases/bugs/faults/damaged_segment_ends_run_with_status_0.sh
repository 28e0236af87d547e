#!/bin/bash
# Promise: with exit status 0 every unit is saved, and the replicas' directories may then be deleted.
# Trigger: one bit of a saved record changes on the master's disk while the job runs.
# Expected: the run repairs the record from a replica, or ends with another status.
# Likely cause: LogScrubber checks only the records that precede the process's start, and the commit of the run's end
# does not wait for it. Only a log of a few MB is checked in that time.
# CONTROL=1 damages nothing.
# shellcheck disable=SC2034,SC2154 # ssh_hosts.sh reads program, and sets command_pid.
source "$(dirname "$0")/../../lib/hosts.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <sys/random.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) {
  getrandom(output, 50000 * sizeof(double), 0); /* The log would compress zeros. */
  return usleep(unit_id < 300 ? 0 : 100000);
}
int main(void) {
  const mc_field field = {"depth", 0, MPI_DOUBLE, 50000};
  mc_ensemble ensemble = {.unit_count = 450, .compute_result = compute_result};
  mc_create_record_type(50000 * sizeof(double), &field, 1, &ensemble.result_type);
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
program=("$work_directory/model")
reissue_timeout=30s write_site ssh 127.0.0.2 127.0.0.3
start_run 127.0.0.1
wait_until $hang_timeout has_host_status 127.0.0.1 "status['saved_count'] >= 300" || report_setup_error "300 units were not saved within $hang_timeout s"
is_control || "$python" - disks/127.0.0.1/home/out/log/0000000000000000.log <<'PYTHON' || report_setup_error "the log has no batch"
import sys
with open(sys.argv[1], "r+b") as segment:
    contents = segment.read()
    position = contents.index(b"MCL\x32", 110_000_000) + 1000  # In the body of a batch.
    segment.seek(position)
    segment.write(bytes([contents[position] ^ 1]))
PYTHON
wait_for_exit $hang_timeout || report_setup_error "the run has not ended within $hang_timeout s"
[ "$exit_status" = 0 ] || report_pass "the run has exit status $exit_status"
run_on_host 127.0.0.1 metacomm verify "$output_directory" > verify.log 2>&1 && report_pass "the log is intact"
report_failure "the run has exit status 0, but: $(grep -m 1 -o 'saved records are damaged.*' verify.log | sed 's/ in .*, affecting/, affecting/')"
