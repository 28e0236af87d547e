#!/bin/bash
# Each member creates its own directory for the results of a navigation lock, "lock_ROW". Members also write their
# parameter to one path, and the model reads it back.
# Expected: every result is that of its own row, or the job has a nonzero status.
# CONTROL=1 names the directory "weir_ROW".
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
echo 'cd "$1"; mkdir -p "$3_$2"; echo "$2" > in.txt; sleep 0.2; printf "%s" "$(cat in.txt)"' > model.sh
write_table 30
run_job $hang_timeout --workers 3 --table table.csv -- sh model.sh "$PWD/project" {x} $(is_control && echo weir || echo lock)
report_job_outcome '$4 == $3' "are those of another member"
