#!/bin/bash
# Each member appends a line to a shared progress log, and prints the log's line count to standard error, without a lock.
# No result depends on the log.
# Expected: the refusal prints a line for ignored_paths. With that, the resume has status 0, and every member is saved.
# CONTROL=1 does not read the log.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
echo 'echo "$2" >> "$1/progress.log"; sleep 0.3; printf %s "$2"' > model.sh
is_control || echo 'wc -l "$1/progress.log" >&2' >> model.sh
write_table 40
write_local_site 3
command=(--config sites.toml --table table.csv -- sh model.sh "$PWD/project" {x})
if ! is_control; then
  run_job $hang_timeout "${command[@]}"
  ((exit_status == 2)) && declaration=$(grep -o -m 1 'ignored_paths = \[.*\]' stderr) ||
    report_failure "exit status $exit_status without ignored_paths: $(tail -n 1 stderr)"
  sed -i "1i $declaration" sites.toml
fi
resume_job $hang_timeout "${command[@]}"
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == $3' "are wrong"
