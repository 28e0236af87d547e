#!/bin/bash
# Members sum the files of a glob in a shared input. A file is added there, so the resume is refused. The user removes
# the file, as the message says, and repeats the command.
# Expected: the last resume has status 0, and every result is that of the original files.
# CONTROL=1 does not resume with the added file.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir inflows
echo 10 > inflows/north.txt
printf '%s\n' 'sleep 0.2; cat inflows/*.txt | awk -v x="$1" "{ sum += \$1 } END { printf \"%d\", sum * x }"' > model.sh
write_table 60
command=(--workers 2 --table table.csv --shared-input inflows -- sh model.sh {x})
hold_unit 59
start_job "${command[@]}"
cancel_job_after 4
release_barrier
echo 5 > inflows/south.txt
if ! is_control; then
  resume_job $hang_timeout "${command[@]}"
  ((exit_status == 2)) || report_failure "the resume with the added file has exit status $exit_status"
fi
rm inflows/south.txt
resume_job $hang_timeout "${command[@]}"
((exit_status == 0)) || report_failure "with the original files, exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == 10 * $3' "include the added file"
