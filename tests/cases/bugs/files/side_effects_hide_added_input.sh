#!/bin/bash
# Each member sums the files of a glob, and leaves a report with its row in the name. The user adds a file between a
# cancellation and the resume.
# Expected: every result is that of the first set of files, or the resume has a nonzero status.
# CONTROL=1 writes no reports.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir inflows reports
echo 10 > inflows/north.txt
cat > model.sh <<'SCRIPT'
sleep 0.2
[ -z "$3" ] || echo "normal termination" > "$3/$2.txt"
cat "$1"/*.txt | awk -v x="$2" '{ sum += $1 } END { printf "%d", sum * x }'
SCRIPT
write_table 60
command=(--workers 2 --table table.csv -- sh model.sh "$PWD/inflows" {x} $(is_control || echo "$PWD/reports"))
hold_unit 59
start_job "${command[@]}"
cancel_job_after 4
release_barrier
echo 5 > inflows/south.txt
resume_job $hang_timeout "${command[@]}"
report_job_outcome '$4 == 10 * $3' "include the added file"
