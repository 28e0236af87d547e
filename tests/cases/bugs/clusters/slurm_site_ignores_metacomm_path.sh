#!/bin/bash
# The compute nodes of a Slurm site without submit_host cannot run the login node's metacomm, as when they have another
# architecture. The site names theirs with metacomm_path. With CONTROL=1, they can also run the login node's.
# Expected: the job completes, or the key is refused by name.
source "$(dirname "$0")/../../lib/clusters.sh"

require_commands unshare mount
prefix=$(dirname "$(dirname "$(realpath "$(command -v metacomm)")")")
mkdir -p login_node/bin
cp "$prefix/bin/metacomm" login_node/bin
for name in lib lib64 libexec share; do [ ! -e "$prefix/$name" ] || ln -s "$prefix/$name" login_node; done
PATH=$PWD/login_node/bin:$PATH
hash -r
if [ -z "${CONTROL:-}" ]; then
  unshare --mount true || report_setup_error "mount namespaces are not available"
  slurmd() { exec unshare --mount sh -c 'mount -t tmpfs tmpfs login_node && exec slurmd "$@"' sh "$@"; }
fi
start_slurm
write_slurm_sites
echo "metacomm_path = \"$prefix/bin/metacomm\"" >> sites.toml
write_table 4
run_job $hang_timeout --config sites.toml --table table.csv -- printf {x}

summary="exit status $exit_status: $(grep -h -m 1 'execve' batch/*/logs/*.log 2> /dev/null || tail -n 1 stderr)"
((exit_status == 0)) && has_expected_results 4 && report_pass "$summary"
((exit_status == 2)) && grep -q metacomm_path stderr && report_pass "$summary"
report_failure "$summary"
