#!/bin/bash
# A job with replica_hosts = [A, B] is cancelled, and B goes down. The user sets replica_hosts = [A, C] and resumes. B
# stays in `hosts`, as within a range, where a dead host only causes a warning.
# Expected: the job saves further results, with replicas on A and C.
# CONTROL=1 also removes B from `hosts`.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_scaled_model
write_ssh_site
sed -i 's/"127.0.0.3"/"127.0.0.4", &/; 1i replica_hosts = ["127.0.0.2", "127.0.0.3"]' sites.toml
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
    -- "$work_directory/model" 3000 1 100
}
run_model &
wait_for_origin_status out "status['takeover']['is_available'] and status['saved_count'] >= 10"
run_on_origin metacomm cancel out || report_setup_error "cancel failed"
wait
saved_count=$(query_origin_status out "status['saved_count']")
kill_host 127.0.0.3

sed -i '/^replica_hosts/s/127.0.0.3/127.0.0.4/' sites.toml
[ -z "${CONTROL:-}" ] || sed -i 's/, "127.0.0.3"//' sites.toml
run_model &
wait_until $hang_timeout has_origin_status out "status['saved_count'] > $saved_count + 10" && report_pass "the job goes on"
report_failure "nothing is saved: $(query_origin_status out "status['state'], status['message']")"
