#!/bin/bash
# A calibration reads the size of each further round from a pipe on standard input. The host of the master is lost before the
# last line has been written. The master waits for each line in select.
# Expected: status 2, as takeover.md promises for the unread rest of a pipe, or a complete job.
# CONTROL=1 loses no host.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <sys/select.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  while (unit_id == 19 && access(context, F_OK) != 0) usleep(10000);
  *(int*)result = unit_id;
  return 0;
}
static int plan_next_round(uint64_t unit_count, uint64_t* added_count, void* context) {
  fd_set descriptors = {0};
  FD_SET(0, &descriptors);
  select(1, &descriptors, NULL, NULL, NULL);
  return scanf("%lu", added_count) != 1;
}
int main(int argc, char** argv) {
  setvbuf(stdin, NULL, _IONBF, 0);
  mc_ensemble ensemble = {.unit_count = 10, .result_type = MPI_INT, .compute_result = compute_result,
                          .plan_next_round = plan_next_round, .context = argv[1]};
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
echo 10 >&3
wait_for_takeover_availability 127.0.0.1
[ "${CONTROL:-0}" = 1 ] || kill_host 127.0.0.1
(echo 0 >&3)
exec 3>&-
touch may_finish
get_state() { query_host_status 127.0.0.2 "status['state'], status['saved_count'], status.get('message', '')"; }
wait_until $hang_timeout has_host_status 127.0.0.2 "status['state'] in ('complete', 'completed', 'refused', 'failed')"
[[ $(get_state) =~ ^(complete|refused) ]] && report_pass "$(get_state)"
report_failure "after the loss of the host: $(get_state)"
