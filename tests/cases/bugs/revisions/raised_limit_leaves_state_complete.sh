#!/bin/bash
# With no fault: a job with replicas has reached its limit of 100 units, and its program is post-processing after
# mc_run_ensemble. The user runs `limit --undo`.
# Expected: `status` shows that 200 units are needed, as it does if the command comes after the program's exit.
# CONTROL=1 gives the command after the program's exit.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(150000);
  while (unit_id >= 150 && access(HOLD_PATH, F_OK) == 0) usleep(10000);
  *(int*)result = unit_id;
  return 0;
}
int main(void) {
  const mc_ensemble ensemble = {.unit_count = 200, .result_type = MPI_INT, .compute_result = compute_result};
  const int status = mc_run_ensemble(&ensemble);
  fclose(fopen(RETURN_PATH, "w"));
  sleep(5);
  return status;
}
C
compile_program model.c model "-DHOLD_PATH=\"$hold_path\"" "-DRETURN_PATH=\"$work_directory/has_returned\""
hold_units
program=("$work_directory/model")
# A command that a stalled disk has kept from its commit asks to be repeated.
submit_limit() {
  run_on_host 127.0.0.1 metacomm limit "$output_directory" "$1" > steering.log 2>&1 && return
  grep -q 'no master has committed this command' steering.log || report_setup_error "metacomm limit failed: $(cat steering.log)"
  return 1
}
set_limit() { wait_until $hang_timeout submit_limit "$1" || report_setup_error "limit $1 is not committed"; }
write_settings
add_ssh_site a 9000 127.0.0.{2,3}
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
set_limit 100
release_units
wait_until $hang_timeout test -e has_returned || report_setup_error "mc_run_ensemble has not returned"
[ -z "${CONTROL:-}" ] || wait_until $hang_timeout has_exited $command_pid
set_limit --undo
wait_for_exit $hang_timeout || report_setup_error "run has not ended"
summary="state, saved_count and unit_count are $(query_host_status 127.0.0.1 "status['state'], status['saved_count'], status['unit_count']")"
has_host_status 127.0.0.1 "status['unit_count'] == 200" && report_pass "$summary"
report_failure "$summary, but the limit has been removed"
