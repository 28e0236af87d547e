#!/bin/bash
# A shim selects its program by an optional .python-version. The user creates that file and removes it again while one
# member runs.
# Expected: every result is that of the default version, or the job has a nonzero status.
# CONTROL=1 does not create the file.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
cat > model.sh <<'SCRIPT'
[ "$2" != 5 ] || { echo started >> "$1/../progress"; sleep 2; }
version=$(cat "$1/.python-version" 2> /dev/null || echo old)
[ "$2" != 5 ] || { echo selected >> "$1/../progress"; sleep 2; }
printf %s "$version"
SCRIPT
write_table 10
write_local_site 1 'order = "id"'
start_job --config sites.toml --table table.csv -- sh model.sh "$PWD/project" {x}
wait_until $hang_timeout grep -qs started progress || report_setup_error "member 4 has not started"
is_control || echo newer > project/.python-version
wait_until $hang_timeout grep -qs selected progress || report_setup_error "member 4 has not selected its version"
rm -f project/.python-version
wait_for_job
report_job_outcome '$4 == "old"' "come from the other version"
