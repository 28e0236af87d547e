#!/bin/bash
# A job is paused, and its running units have ended. The process of a remote site's dispatching gateway is then killed
# once.
# Expected: no member starts until `metacomm resume`.
# CONTROL=1 kills no gateway.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_settings
printf '[[site]]\nname = "a"\nworkers = 2\n' >> sites.toml
add_ssh_site b 9100 127.0.0.{5,6,7}
printf '[[link]]\nsites = ["a", "b"]\nemulate = { bandwidth = "20Mbit/s", delay = "80ms" }\n' >> sites.toml
write_table 5000
start_run 127.0.0.1 "${table_options[@]}"
wait_for_host_status 127.0.0.1 "status['saved_count'] >= 60 and status['sites'][1]['queued_count'] > 20"
steer_job 127.0.0.1 pause
sleep 5
are_workers_idle() {
  start_count=$(wc -l < started)
  sleep 2
  (($(wc -l < started) == start_count))
}
wait_until $hang_timeout are_workers_idle || report_setup_error "the workers have not become idle"
[ -n "${CONTROL:-}" ] || kill -KILL $(query_host_status 127.0.0.1 \
  "*[p['pid'] for p in status['processes'] if (p['role'], p['site'], p.get('index')) == ('gateway', 'b', 0)]") ||
  report_setup_error "site b has no gateway 0"
sleep 8
summary="$(($(wc -l < started) - start_count)) members started during the pause; the state is $(query_host_status 127.0.0.1 "status['state']")"
(($(wc -l < started) == start_count)) && report_pass "$summary"
report_failure "$summary"
