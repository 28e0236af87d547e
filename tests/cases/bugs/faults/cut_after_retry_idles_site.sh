#!/bin/bash
# All workers are busy with 10 s units when one saved unit is retried. 5 s later, when the remote site s1 has a full
# queue again, it is cut off.
# Expected: the two workers of s1 start further units during the cut.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/api_checkpoints.sh"

compile_stepping_model
write_three_sites 2 2 2
metacomm run --quiet --config sites.toml --output out -- ./model 300 200 2> stderr &
wait_until $hang_timeout has_start_count 12 || report_setup_error "the second units did not start"
wait_for_saved_count out 1
((${CONTROL:-0})) || metacomm retry out --units 0 > /dev/null || report_setup_error "retry has failed"
sleep 5
wait_until $hang_timeout has_status out "status['sites'][1]['queued_count'] >= 6" || report_setup_error "s1 has fewer than 6 queued units"
count_site_starts() { grep -c ' s1 ' starts; }
metacomm testbed cut out s1 > /dev/null || report_setup_error "the cut has failed"
initial_count=$(count_site_starts)
has_continued() { (($(count_site_starts) - initial_count >= 4)); }
wait_until $hang_timeout has_continued && report_pass "s1 has started 4 units during the cut"
report_failure "s1 has started $(($(count_site_starts) - initial_count)) units during a cut of $hang_timeout s"
