#!/bin/bash
# A mix of launchers as in docs/manual-starts.md: the master's site is local and has an `address`, and a second site is
# manual. After `metacomm init`, the manual host runs `node --job job`, and the master's host `run --job job`.
# Expected: the manual site connects, and computes the units.
# CONTROL=1 gives the local site a first_port.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_scaled_model
cat > sites.toml <<CONFIG
[[site]]
name = "home"
workers = 0
address = "192.0.2.1"
${CONTROL:+first_port = 9000}
[[site]]
name = "lab"
launcher = "manual"
hosts = ["127.0.0.2"]
CONFIG
ip address add 192.0.2.1/32 dev lo || report_setup_error "ip failed"
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "init has failed"
run_on_host 127.0.0.2 metacomm node --job "$work_directory/job" --output out -- "$work_directory/model" 10 1 10 2> node.log &
run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --job "$work_directory/job" --output out -- "$work_directory/model" 10 1 10 \
  2> run.log
exit_status=$?
((exit_status == 0)) && report_pass "the manual site has computed the units"
((exit_status == 124)) || report_setup_error "the run has exit status $exit_status: $(tail -1 run.log)"
report_failure "after $hang_timeout s, $(query_origin_status out "status['saved_count']") of 10 units are saved; the ports of" \
  "$(diff job/job.json "$origin_home/out/job/job.json" | grep -c '^<') addresses differ from those of the job directory"
