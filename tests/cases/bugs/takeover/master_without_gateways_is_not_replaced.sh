#!/bin/bash
# A partial partition: the master's host loses its connections to both gateway hosts of its site, but keeps those to the
# replicas. The replicas' hosts reach every host.
# Expected: results are saved again within a few times reissue_timeout, through a takeover or a spare gateway.
# CONTROL=1 also cuts the master's host off from the replicas.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_settings
add_ssh_site a 9000 127.0.0.{2..6}
write_table 20000
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
change_partition add 127.0.0.1 127.0.0.{2,3} ${CONTROL:+127.0.0.4 127.0.0.5 127.0.0.6}
sleep 2
saved_count=$(query_host_status 127.0.0.6 "status['saved_count']")
wait_until 60 has_host_status 127.0.0.6 "status['saved_count'] > $saved_count + 50" && report_pass "results are saved again"
report_failure "nothing is saved for 60 s, with reissue_timeout = 3s: $(query_host_status 127.0.0.6 "status['state'], status['message'], status['takeover']['is_available']")"
