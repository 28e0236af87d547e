#!/bin/bash
# With no fault: a job with two sites is cancelled, a host of the remote site is excluded, and the job is resumed. The
# master's program needs 8 s before it calls mc_run_ensemble, as one that loads data does.
# Expected: no unit starts on the excluded host.
# CONTROL=1 starts the master's program without the delay.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) {
  usleep(200000);
  *(int*)output = unit_id;
  return 0;
}
int main(int argc, char** argv) {
  const mc_field field = {"value", 0, MPI_INT, 1};
  mc_ensemble ensemble = {.unit_count = 5000, .compute_result = compute_result};
  mc_create_record_type(sizeof(int), &field, 1, &ensemble.result_type);
  if (!strcmp(getenv("METACOMM_RANK"), "0")) sleep(atoi(argv[1]));
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
program=("$work_directory/model" "$([ -n "${CONTROL:-}" ] && echo 0 || echo 8)")
write_settings
add_ssh_site a 9000 127.0.0.{2,3}
add_ssh_site b 9100 127.0.0.{5,6,7}
count_results() { run_on_host 127.0.0.1 metacomm export "$output_directory" --provenance 2> /dev/null | grep -c ,127.0.0.7,; }
start_run 127.0.0.1
wait_for_host_status 127.0.0.1 "status['saved_count'] >= 150 and status['sites'][1]['queued_count'] > 20"
steer_job 127.0.0.1 cancel --drain
wait_for_exit $hang_timeout || report_setup_error "run has not exited after cancel"
steer_job 127.0.0.1 exclude 127.0.0.7
result_count=$(count_results) saved_count=$(query_host_status 127.0.0.1 "status['saved_count']")
start_run 127.0.0.1
wait_for_host_status 127.0.0.1 "status['state'] == 'running' and status['saved_count'] >= $saved_count + 150"
summary="$(($(count_results) - result_count)) results of the excluded host were saved after the resume"
(($(count_results) == result_count)) && report_pass "$summary"
report_failure "$summary; excluded_hosts is $(query_host_status 127.0.0.1 "status['excluded_hosts']")"
