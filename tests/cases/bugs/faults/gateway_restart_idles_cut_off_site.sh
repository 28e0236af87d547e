#!/bin/bash
# The remote site s1 has a long queue and is cut off. Its gateways are then killed once, and restart at once.
# Expected: the two workers of s1 start further units during the cut, as in release 0.3.0.
# CONTROL=1 leaves out the kill.
source "$(dirname "$0")/../../lib/common.sh"

compile_scaled_model
write_three_sites 2 2 2
metacomm run --quiet --config sites.toml --output out -- ./model 3000 1 500 2> stderr &
wait_until $hang_timeout has_status out "status['sites'][1]['queued_count'] >= 100" || report_setup_error "s1 has no queue"
sleep 6 # Inputs are spooled after 2 to 4 s.
has_stored_queue() { [ -e "$1/steering" ] && (($(find "$1/inputs" -type f 2> /dev/null | wc -l) >= 10)); }
for directory in out/gateways/s1-{0,1}; do
  wait_until $hang_timeout has_stored_queue $directory || report_setup_error "$directory has no stored inputs"
done
read -ra gateway_pids <<< "$(list_pids out "process['role'] == 'gateway' and process['site'] == 's1'")"
metacomm testbed cut out s1 > /dev/null || report_setup_error "the cut has failed"
((${CONTROL:-0})) || kill -KILL "${gateway_pids[@]}" || report_setup_error "s1 has no gateways"
sleep 1
count_site_starts() { grep -c ',s1$' started.csv; }
initial_count=$(count_site_starts)
has_continued() { (($(count_site_starts) - initial_count >= 10)); }
wait_until $hang_timeout has_continued && report_pass "s1 computes during the cut"
report_failure "s1 has started $(($(count_site_starts) - initial_count)) units in $hang_timeout s after its gateways' restart"
