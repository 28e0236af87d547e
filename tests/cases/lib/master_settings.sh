# Preamble of the cases in which a takeover changes a setting of the master's program. It replaces ssh_hosts.sh.
# ./model has rounds of 24 units. Their number is in the variable ROUND_COUNT, or in the optional file settings.txt, and is 3 otherwise.
source "$(dirname "${BASH_SOURCE[0]}")/ssh_hosts.sh"
use_remote_shell
cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int round_count = 3;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(250000);
  *(int*)result = unit_id;
  return 0;
}
static int plan_next_round(uint64_t unit_count, uint64_t* added_count, void* context) {
  *added_count = unit_count < 24 * round_count ? 24 : 0;
  return 0;
}
int main(void) {
  mc_ensemble ensemble = {.unit_count = 24, .result_type = MPI_INT, .compute_result = compute_result, .plan_next_round = plan_next_round};
  FILE* file = strcmp(getenv("METACOMM_RANK"), "0") ? NULL : fopen("settings.txt", "r");
  if (file && fscanf(file, "%d", &round_count) == 1) fclose(file);
  if (getenv("ROUND_COUNT")) round_count = atoi(getenv("ROUND_COUNT"));
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
program=("$work_directory/model")
write_settings
add_ssh_site a 9000 127.0.0.{2..4}

# report_takeover_result runs the job, which must have 8 rounds. Unless CONTROL is set, it stops the first master's process in the second.
report_takeover_result() {
  start_run 127.0.0.1
  wait_for_host_status 127.0.0.1 "status['saved_count'] > 26"
  wait_until 2 has_host_status 127.0.0.1 "status['takeover']['is_available']" || report_pass "takeover is unavailable"
  [ -n "${CONTROL:-}" ] || kill -STOP $(query_host_status 127.0.0.1 "*[p['pid'] for p in status['processes'] if p['role'] == 'master']")
  wait_for_exit $hang_timeout || report_setup_error "the job has not ended"
  local saved_count=$(query_host_status 127.0.0.1 "status['saved_count']")
  local summary="exit status $exit_status, with $saved_count of 192 units; run printed $(wc -l < 127.0.0.1.log) lines"
  ((exit_status != 0 || saved_count == 192)) && report_pass "$summary"
  report_failure "$summary"
}
