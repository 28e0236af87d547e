#!/bin/bash
# The master reads a count and that many numbers (2 MB) from standard input. The caller keeps the pipe open, as ssh or
# subprocess.Popen does. The host of the master is lost after the master has read everything.
# Expected: the new master gets the stored input, which is all that it needs, and the job completes.
# CONTROL=1 closes the pipe.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  while (unit_id == 19 && access(context, F_OK) != 0) usleep(10000);
  *(int*)result = unit_id;
  return 0;
}
int main(int argc, char** argv) {
  mc_ensemble ensemble = {.unit_count = 20, .result_type = MPI_INT, .compute_result = compute_result, .context = argv[1]};
  int count = 0, value;
  if (scanf("%d", &count) == 1) while (count-- > 0) if (scanf("%d", &value) != 1) return 9;
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
program=("$work_directory/model" "$work_directory/may_finish")
write_settings
add_ssh_site a 9000 127.0.0.{2..4}
mkfifo input
run_on_host 127.0.0.1 metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" \
  -- "${program[@]}" < input > 127.0.0.1.log 2>&1 &
exec 3> input
{ echo 300000; seq 300000; } >&3
[ "${CONTROL:-0}" = 0 ] || exec 3>&-
wait_for_takeover_availability 127.0.0.1
kill_host 127.0.0.1
touch may_finish
get_state() { query_host_status 127.0.0.2 "status['state'], status['saved_count'], status.get('message', '')"; }
wait_until $hang_timeout has_host_status 127.0.0.2 "status['state'] in ('complete', 'completed', 'refused', 'failed')"
[[ $(get_state) == complete* ]] && report_pass "the job is complete"
report_failure "after the takeover: $(get_state)"
