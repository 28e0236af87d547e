#!/bin/bash
# Only a member that floods writes a series, to its own file outside the scratch directory, and prints its sum. That
# member is late, and begins to write after 10 s.
# Expected: status 0, and every sum is right.
# CONTROL=1 has one worker, so that no copy starts.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir series
cat > model.sh <<'SCRIPT'
[ "$2" = 12 ] || { printf $((55 * $2)); exit; }
sleep 10
for step in 1 2 3 4 5 6 7 8 9 10; do echo $((step * $2)) >> "$1/$2.txt"; sleep 1.2; done
awk '{ sum += $1 } END { printf "%d", sum }' "$1/$2.txt"
SCRIPT
write_table 12
run_job $hang_timeout --workers $(is_control && echo 1 || echo 2) --table table.csv -- sh model.sh "$PWD/series" {x}
((exit_status == 0)) || report_failure "exit status $exit_status, and $(wc -l < series/12.txt) lines in place of 10: $(tail -n 1 stderr | sed "s|$PWD/||")"
report_job_outcome '$4 == 55 * $3' "are sums over the lines of two executions"
