#!/bin/bash
# Each member appends a line to a shared progress log, and prints the log's line count to standard error, without a lock.
# No result depends on the log.
# Expected: status 0, and every member is saved.
# CONTROL=1 does not read the log.
# Expected failure: open
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
echo 'echo "$2" >> "$1/progress.log"; sleep 0.3; printf %s "$2"' > model.sh
is_control || echo 'wc -l "$1/progress.log" >&2' >> model.sh
write_table 40
run_job 50 --workers 3 --table table.csv -- sh model.sh "$PWD/project" {x}
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == $3' "are wrong"
