#!/bin/bash
# A Slurm site's working_directory is on a file system that the compute nodes mount, and the login node does not. It has
# the site's ./model, and the directory of `run` has another. With CONTROL=1, the login node sees that file system too.
# Expected: the workers start in working_directory, which exists on their nodes, and run its ./model.
source "$(dirname "$0")/../../lib/clusters.sh"

require_commands unshare mount
mkdir -p volume/project scratch
printf '#!/bin/sh\nprintf $(($1 * 2))\n' > volume/project/model
printf '#!/bin/sh\nprintf $1\n' > model
chmod +x model volume/project/model
if [ -n "${CONTROL:-}" ]; then
  mv volume/project scratch
else
  unshare --mount true || report_setup_error "mount namespaces are not available"
  slurmd() { exec unshare --mount sh -c 'mount --bind volume scratch && exec slurmd "$@"' sh "$@"; }
fi
start_slurm
write_slurm_sites
echo "working_directory = \"$PWD/scratch/project\"" >> sites.toml
write_table 10
run_job $hang_timeout --config sites.toml --table table.csv -- ./model {x}

wrong_count=$(count_saved_rows out '$4 != 2 * $3')
summary="exit status $exit_status; $wrong_count of $(count_saved_rows out) results are not those of the site's model"
((wrong_count == 0)) || report_failure "$summary"
((exit_status == 0)) || { ((exit_status == 2)) && grep -q working_directory stderr; } && report_pass "$summary"
report_setup_error "$summary: $(tail -n 1 stderr)"
