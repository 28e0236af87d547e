#!/bin/bash
# Promise: a site that is cut off computes for site_autonomy, and loses no result (docs/fault-tolerance.md).
# Trigger: every packet between the master's host and a site is lost for 40 s, and the site's sshd closes its sessions.
# Expected: members still start at the end of the cut, none runs twice, and the job ends with every result.
# LAUNCHER selects the site's launcher. CONTROL=1 cuts nothing.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"
source "$library_directory/clusters.sh"

launcher=${LAUNCHER:-slurm} master_host=127.0.0.5
use_remote_shell
printf '%s\n' "master_host = \"$master_host\"" '[[site]]' 'name = "home"' 'workers = 0' "address = \"$master_host\"" \
  'first_port = 9100' '[[site]]' 'name = "away"' "launcher = \"$launcher\"" 'workers = 2' 'first_port = 9000' > sites.toml
[ "$launcher" = manual ] ||
  printf '%s\n' "ssh_command = [\"$work_directory/mock_ssh\"]" "directory = \"$work_directory/away\"" >> sites.toml
if [ "$launcher" = slurm ]; then
  # Slurm resolves its addresses with AI_ADDRCONFIG, for which 127.0.0.1 alone does not count.
  ip address add 127.0.1.1/8 dev lo
  start_slurm
  echo 'slurm = { submit_host = "127.0.0.2", options = ["--time=10"] }' >> sites.toml
else
  echo 'hosts = ["127.0.0.2"]' >> sites.toml
fi
cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) {
  FILE* file = fopen(DIRECTORY "/started", "a");
  fprintf(file, "%d\n", (int)unit_id);
  fclose(file);
  static int execution_count;
  ++execution_count;
  do usleep(500000); while (execution_count > 10 && access(BARRIER_PATH, F_OK) != 0);
  *(int*)output = 7 * (unit_id + 1);
  return 0;
}
int main(void) {
  mc_ensemble ensemble = {.unit_count = 220, .result_type = MPI_INT, .compute_result = compute_result};
  return mc_run_ensemble(&ensemble);
}
C
# The barrier keeps the units for the cut. The observer ignores paths below /proc.
compile_program model.c model "-DDIRECTORY=\"$work_directory\"" "-DBARRIER_PATH=\"/proc/$$/cwd/barrier\""
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
[ "$launcher" != manual ] || run_on_host 127.0.0.2 metacomm node --job "$work_directory/job" \
  --output "$output_directory" -- "$work_directory/model" > node.log 2>&1 &
run_on_host $master_host metacomm run --quiet --job "$work_directory/job" --output "$output_directory" \
  -- "$work_directory/model" > run.log 2>&1 &
command_pid=$!
wait_for_host_status $master_host "status['saved_count'] >= 4"

if [ -z "${CONTROL:-}" ]; then
  change_partition add $master_host 127.0.0.{1,2}
  for pid in $(list_host_pids 127.0.0.2); do
    ! tr '\0' ' ' < /proc/$pid/cmdline | grep -q ' agent --name ' || kill -KILL $pid
  done 2> /dev/null
fi
touch barrier
[ -n "${CONTROL:-}" ] || sleep 40
started_count=$(wc -l < started)
has_started_more() { (($(wc -l < started) > started_count + 4)); }
wait_until $hang_timeout has_started_more || report_failure "no member starts after 40 s of the cut; $started_count have started"
[ -n "${CONTROL:-}" ] || change_partition del $master_host 127.0.0.{1,2}
wait_for_exit $hang_timeout
correct_count=$(run_on_host $master_host metacomm export "$output_directory" | awk -F, '$3 == 7 * ($1 + 1)' | wc -l)
[ "$exit_status" = 0 ] && [ "$correct_count" = 220 ] ||
  report_failure "exit status $exit_status, $correct_count of 220 correct results: $(tail -n 2 run.log)"
repeated_count=$(sort started | uniq -d | wc -l)
# The check of the site's environment repeats one unit.
((repeated_count <= 1)) || report_failure "$repeated_count units have run twice"
report_pass "the site has computed through the cut"
