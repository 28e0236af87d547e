#!/bin/bash
# On the system calls of Linux 3.10, members write their parameter to one path, and the model reads it back.
# Expected: every result is that of its own row, or the job has a nonzero status.
# CONTROL=1 has a current kernel.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
echo 'cd "$1"; echo "$2" > in.txt; sleep 0.2; printf "%s" "$(cat in.txt)"' > model.sh
write_old_kernel_site 3
write_table 30
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh "$PWD/project" {x}
report_job_outcome '$4 == $3' "are those of another member"
