#!/bin/bash
# The user raises only slurm.nodes of a running job with a fixed worker count, and repeats the command.
# Expected: a refusal that names the setting, since running workers cannot move to another node.
# CONTROL=1 raises workers too, which adds them.
source "$(dirname "$0")/../../lib/clusters.sh"

start_slurm
write_slurm_sites
write_table 4
run_table() { exec metacomm run --quiet --config sites.toml --output out --table table.csv -- sh -c 'sleep 1000; echo {x}'; }
run_table 2> first.log &
wait_until $hang_timeout has_status out "status['running_count'] == 2" || report_setup_error "the members have not started"

sed -i 's/nodes = 1/nodes = 2/' sites.toml
[ -z "${CONTROL:-}" ] || sed -i 's/workers = 2/workers = 4/' sites.toml
run_table 2> second.log &
wait_until $hang_timeout grep -q 'job that is running' second.log || report_setup_error "the repeated command has no outcome"
summary=$(grep 'job that is running' second.log | cut -c 1-170)
[[ $summary == *slurm.nodes* || $summary == *'added 2 workers'* ]] && report_pass "$summary"
report_failure "$summary"
