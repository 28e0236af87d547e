#!/bin/bash
# Promise: a paused process costs time; the job goes on once the cause is gone.
# Trigger: a job has 20 sites, and the two gateways of the master's site share one processor. They are paused for 20 s.
# Expected: results arrive from all sites after the pause.
# Cause: LinkManager::HandleTick dialled every 190 ms without a back-off, and gives up after 1 s or 8 s. The
# listener's queue holds 4,096 abandoned connections, for each of which AcceptStreams begins a TLS handshake in order
# of arrival. Once the wait exceeds the dialers' timeout, no attempt succeeds and the queue stays full.
# The size is for an OpenSSL configuration that prefers P-384, where a handshake takes 3 ms. X25519 needs more sites.
# CONTROL=1 pauses nothing.
source "$(dirname "$0")/../../lib/hosts.sh"

(($(nproc) >= 3)) || report_setup_error "the case needs three processors"
read -r first_processor other_processors < <("$python" -c '
import os
first, *others = sorted(os.sched_getaffinity(0))
print(first, ",".join(map(str, others)))')
cat > model.c <<'C'
#include <metacomm.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) { return usleep(900000); }
int main(void) {
  mc_ensemble ensemble = {.unit_count = 20000, .result_type = MPI_UINT8_T, .compute_result = compute_result};
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
{
  printf '[[site]]\nname = "home"\nworkers = 0\n'
  printf '[[site]]\nname = "s%d"\nworkers = 1\n' {1..19}
  printf '[[link]]\nsites = ["home", "s%d"]\n' {1..19}
} > sites.toml
metacomm run --quiet --config sites.toml --output out -- ./model > stdout 2> stderr &
wait_until $hang_timeout has_status out "all(site['saved_count'] > 0 for site in status['sites'][1:])" ||
  report_setup_error "not every site has saved a result within $hang_timeout s"
gateway_pids=$(list_pids out "process['role'] == 'gateway' and process['site'] == 'home'")
for pid in $(list_pids out "process['site'] != 'home'"); do taskset -apc "$other_processors" "$pid"; done > /dev/null
for pid in $gateway_pids; do taskset -apc "$first_processor" "$pid"; done > /dev/null
is_control || { kill -STOP $gateway_pids; sleep 20; kill -CONT $gateway_pids; }
start_time=$SECONDS
saved_counts=$(query_status out "[site['saved_count'] for site in status['sites'][1:]]")
progress="sum(site['saved_count'] > count for site, count in zip(status['sites'][1:], $saved_counts))"
wait_until $hang_timeout has_status out "$progress == 19" && report_pass "all sites deliver after $((SECONDS - start_time)) s"
report_failure "after $hang_timeout s, $(query_status out "$progress") of 19 sites have delivered;" \
  "$(ss -Hltn | awk '{ count += $2 } END { print count }') connections wait to be accepted"
