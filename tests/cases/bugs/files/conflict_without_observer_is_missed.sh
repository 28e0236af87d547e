#!/bin/bash
# With observe = false, members write their parameter to one path, and the model reads it back.
# Expected: every result is that of its own row, or the job has a nonzero status.
# CONTROL=1 sets observe = true.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
echo 'cd "$1"; echo "$2" > in.txt; sleep 0.5; printf "%s" "$(cat in.txt)"' > model.sh
write_local_site 3 "observe = $(is_control && echo true || echo false)"
write_table 40
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh "$PWD/project" {x}
is_control || grep -q 'unobserved = {' stderr || report_failure "exit status $exit_status, and no request for a declaration"
report_job_outcome '$4 == $3' "are those of another member"
