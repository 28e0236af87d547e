#!/bin/bash
# A Slurm site has 2 workers on 2 nodes of 4 processors. While the job runs, `workers` is raised to 8, which fills them,
# and the command is repeated. With CONTROL=1, the job has 8 workers from its start.
# Expected: the site has 8 workers, as it has with the same file after a resume, or the extension is refused.
source "$(dirname "$0")/../../lib/clusters.sh"

eval "$(declare -f start_slurm | sed 's/CPUs=2/CPUs=4/')"
start_slurm
write_slurm_sites
sed -i 's/nodes = 1/nodes = 2/' sites.toml
[ -z "${CONTROL:-}" ] || sed -i 's/^workers = 2/workers = 8/' sites.toml
write_table 10000
arguments=(--quiet --config sites.toml --output out --table table.csv -- sleep 0.5)
metacomm run "${arguments[@]}" 2> first.log &
wait_for_saved_count out 1

if [ -z "${CONTROL:-}" ]; then
  sed -i 's/^workers = 2/workers = 8/' sites.toml
  metacomm run "${arguments[@]}" 2> second.log &
  wait_until $hang_timeout test -s second.log
  grep -q 'cannot take this configuration' second.log && report_pass "the extension is refused"
fi
wait_until $hang_timeout has_status out "status['sites'][1]['worker_count'] == 8" && report_pass "the site has 8 workers"
report_failure "the site has $(query_status out "status['sites'][1]['worker_count']") workers $hang_timeout s after" \
  "[$(head -n 1 second.log | cut -d ' ' -f 2-7)]; Slurm: [$(grep -oh -m 1 'srun: error.*' first.log second.log | head -n 1)]"
