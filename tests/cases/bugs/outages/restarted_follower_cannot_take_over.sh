#!/bin/bash
# Two sites, with one replica site. The master's site is down. The follower's host then reboots with its disk intact, and its
# site restarts its processes. From then on `metacomm takeover` there is refused with "no agent of the job runs on this
# host", although one does and has every result. So nothing is saved until the first site returns.
# Promises OU12 and DR9: `takeover` moves the master within twice site_autonomy, and a site alone restarts a rebooted host.
# Expected: the takeover succeeds, and the job completes.
# Cause: PrepareHolderDirectory removes the master's command and inputs at each start of the agent, and only a master sends
# them again. Without them LogHolder::AdoptOriginCommand starts no supervisor, which IsHolderLive requires.
# CONTROL=1 leaves out the reboot.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

use_remote_shell
reissue_timeout=5s
write_settings 'replica_sites = ["legacy"]' 'order = "id"'
add_ssh_site lab 9000 127.0.0.2
add_ssh_site legacy 9100 127.0.0.{4,5,6}
write_table 20
hold_rows 10
start_run 127.0.0.1 "${table_options[@]}"
wait_for_host_status 127.0.0.4 "status['state'] == 'running' and status['saved_count'] == 10"
kill_host 127.0.0.1
kill_host 127.0.0.2
has_replica() { local pid; for pid in $(list_host_pids 127.0.0.4); do grep -qsxz replica "/proc/$pid/cmdline" && return; done; return 1; }
if [ -z "${CONTROL:-}" ]; then
  kill_host 127.0.0.4
  restore_host 127.0.0.4
fi
wait_until $hang_timeout has_replica || report_setup_error "the site has not restarted its follower"

take_over() { run_on_host 127.0.0.4 metacomm takeover "$output_directory" --yes > takeover.log 2>&1; }
wait_until 30 take_over || report_failure "30 s after the follower's restart: $(tail -n 1 takeover.log)"
release_units
wait_until $hang_timeout has_host_status 127.0.0.4 "status['state'] == 'complete'" || report_failure "the job has not completed"
report_pass "the second site has completed the job"
