#!/bin/bash
# Members share a file with the best score so far under a reader-writer lock: each reads it under `flock -s`, for its
# log only, and some rewrite it under `flock -x`. No result depends on the file.
# Expected: status 0, with every member saved.
# CONTROL=1 lets the readers take an exclusive lock.
source "$(dirname "$0")/../../lib/serial.sh"

echo 0 > best.txt
cat > run.sh <<SCRIPT
flock $([ -n "${CONTROL:-}" ] && echo -x || echo -s) $PWD/best.lock cat $PWD/best.txt >&2
echo \$1 > flow.txt
[ \$((\$1 % 3)) != 0 ] || flock -x $PWD/best.lock sh -c "echo \$1 > $PWD/best.txt"
SCRIPT
write_table 24
run_job $hang_timeout --workers 2 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e run.sh '{x}'
((exit_status == 0 && $(count_saved_rows out '$4 == $3') == 24)) && report_pass "all 24 results are correct"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
