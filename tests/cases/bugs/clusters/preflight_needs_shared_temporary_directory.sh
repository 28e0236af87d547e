#!/bin/bash
# The first configuration of docs/batch-systems.md, on a cluster whose compute nodes see the output directory but, as usual,
# have their own directory for temporary files. With CONTROL=1, they share that of the login node.
# Expected: preflight accepts the site, at which `metacomm run` with the same arguments succeeds.
source "$(dirname "$0")/../../lib/clusters.sh"

require_commands unshare mount
export TMPDIR=$work_directory/tmp
mkdir "$TMPDIR"
if [ -z "${CONTROL:-}" ]; then
  unshare --mount true || report_setup_error "mount namespaces are not available"
  slurmd() { exec unshare --mount sh -c 'mount -t tmpfs tmpfs "$TMPDIR" && exec slurmd "$@"' sh "$@"; }
fi
start_slurm
cat > sites.toml <<TOML
[[site]]
name = "campus"
launcher = "slurm"
workers = 2
address = "127.0.0.1"
first_port = $(choose_first_port)
slurm = { nodes = 1, options = ["--time=10"] }
TOML
write_table 4
arguments=(--config sites.toml --table table.csv -- printf {x})

run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) && has_expected_results 4 || report_setup_error "the run failed: $(tail -n 1 stderr)"
timeout -k 5 $hang_timeout metacomm preflight --wait 3m --output out_trial "${arguments[@]}" > preflight.log 2>&1 &&
  report_pass "the run and preflight both succeed"
report_failure "the run succeeds, but preflight has exit status $?: $(head -n 2 preflight.log | paste -s)"
