#!/bin/bash
# A host of a remote site is excluded. Later the process of that site's dispatching gateway is killed once.
# Expected: no member starts on the excluded host.
# CONTROL=1 kills no gateway.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

excluded_host=127.0.0.7
write_settings
printf '[[site]]\nname = "a"\nworkers = 2\n' >> sites.toml
add_ssh_site b 9100 127.0.0.{5,6,7}
printf '[[link]]\nsites = ["a", "b"]\nemulate = { bandwidth = "20Mbit/s", delay = "80ms" }\n' >> sites.toml
write_table 5000
start_run 127.0.0.1 "${table_options[@]}"
wait_for_host_status 127.0.0.1 "status['saved_count'] >= 60 and status['sites'][1]['queued_count'] > 20"
steer_job 127.0.0.1 exclude $excluded_host
count_starts() { grep -c " $excluded_host\$" started; }
count_results() { run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null | grep -c " $excluded_host"; }
sleep 5
is_host_idle() {
  start_count=$(count_starts) result_count=$(count_results)
  sleep 2
  (($(count_starts) == start_count))
}
wait_until $hang_timeout is_host_idle || report_setup_error "the excluded host has not become idle"
[ -n "${CONTROL:-}" ] || kill -KILL $(query_host_status 127.0.0.1 \
  "*[p['pid'] for p in status['processes'] if (p['role'], p['site'], p.get('index')) == ('gateway', 'b', 0)]") ||
  report_setup_error "site b has no gateway 0"
sleep 8
summary="$(($(count_starts) - start_count)) members started on the excluded host, and $(($(count_results) - result_count)) results of it were saved"
(($(count_starts) == start_count)) && report_pass "$summary"
report_failure "$summary; excluded_hosts is $(query_host_status 127.0.0.1 "status['excluded_hosts']")"
