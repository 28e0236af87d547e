#!/bin/bash
# The submit host fails after Slurm has granted an allocation, and before srun has started its tasks. A --prolog of srun
# prolongs that moment. With CONTROL=1, the host fails once the members run.
# Expected: the allocation is released within 20 s.
# Expected failure: open
source "$(dirname "$0")/../../lib/clusters.sh"

list_descendants() { local child; for child in $(ps -o pid= --ppid "$1"); do list_descendants "$child"; done; echo "$1"; }

start_slurm
write_slurm_sites
write_table 2
printf '#!/bin/sh\ntouch "%s/started"\nexec sleep 1000\n' "$PWD" > block
chmod +x block
sed -i '1i reissue_timeout = "2s"' sites.toml
[ -n "${CONTROL:-}" ] || sed -i "s|\"--time=10\"|&, \"--prolog=$PWD/block\"|" sites.toml
metacomm run --quiet --config sites.toml --output out --table table.csv -- ./block {x} 2> stderr &
run_pid=$!
wait_until $hang_timeout test -e started || report_setup_error "the allocation did not start: $(tail -n 1 stderr)"
pids=$(list_descendants $run_pid)
{ kill -STOP $pids; kill -KILL $pids; wait $run_pid; } 2> /dev/null
wait_until $((${CONTROL:-0} ? hang_timeout : 20)) has_no_slurm_jobs && report_pass "no allocation remains"
report_failure "squeue lists [$(squeue -h -o 'job %i %T, %L left')]"
