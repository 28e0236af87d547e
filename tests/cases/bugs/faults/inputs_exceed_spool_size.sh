#!/bin/bash
# Promise: a gateway stores at most spool_size of inputs.
# Expected: with spool_size = "128MiB", no gateway's inputs directory exceeds that by more than one input.
# CONTROL=1 uses 2 workers.
source "$(dirname "$0")/../../lib/sized_inputs.sh"

compile_sized_model
worker_count=$([ -n "${CONTROL:-}" ] && echo 2 || echo 16)
input_size=40000000
{ echo 'spool_size = "128MiB"'; printf '[[site]]\nname = "%s"\nworkers = %d\n' home 0 far $worker_count; } > sites.toml
timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml -- \
  ./model $worker_count 0 $worker_count $input_size 15000000 > stdout 2> stderr &
run_pid=$!

peak_size=0
while is_job_running $run_pid; do
  size=$(du -sb out/gateways/*/inputs 2> /dev/null | sort -n | awk 'END { print $1 }')
  ((${size:-0} > peak_size)) && peak_size=$size
  sleep 0.5
done
wait $run_pid || report_setup_error "the run has exit status $?"
summary="a gateway stored $((peak_size / 1000000)) MB of inputs; spool_size is 134 MB"
((peak_size <= (128 << 20) + input_size)) || report_failure "$summary"
report_pass "$summary"
