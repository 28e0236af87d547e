#!/bin/bash
# Two sites with one worker each see one project directory, as on a shared file system. Members write their parameter to
# one path there, and the model reads it back.
# Expected: every result is that of its own row, or the job has a nonzero status.
# CONTROL=1 has both workers at one site.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
echo 'cd "$1"; echo "$2" > in.txt; sleep 0.2; printf "%s" "$(cat in.txt)"' > model.sh
if is_control; then write_local_site 2; else write_ssh_site; fi
write_table 60
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh "$PWD/project" {x}
report_job_outcome '$4 == $3' "are those of another member"
