#!/bin/bash
# With --scratch-directory on another file system, the wrapper runs `cp -r model work` and reads a shared input of 5 MB
# in the copy. After the run, the user edits that input and appends rows.
# Expected: status 2, with the name of the file.
# CONTROL=1 omits --scratch-directory.
source "$(dirname "$0")/../../lib/serial.sh"

scratch_directory=$(mktemp -d /dev/shm/metacomm-case.XXXXXX) || report_setup_error "/dev/shm is not writable"
release_resources() { rm -rf "$scratch_directory"; }
[ "$(stat -c %d .)" != "$(stat -c %d "$scratch_directory")" ] || report_setup_error "TMPDIR is in /dev/shm"

mkdir model
yes 1 | head -n 2500000 > model/rain.txt
echo 'cp -r model work; echo $(($1 * $(head -n 1 work/rain.txt))) > flow.txt' > run.sh
write_table 4
run_arguments=(--workers 2 --table table.csv --shared-input model --output-column flow=flow.txt --discard-stdout)
[ -n "${CONTROL:-}" ] || run_arguments+=(--scratch-directory "$scratch_directory")
run_job $hang_timeout "${run_arguments[@]}" -- sh -e run.sh {x}
require_success "the first run"

yes 2 | head -n 2500000 > model/rain.txt
write_table 8
resume_job $hang_timeout --append "${run_arguments[@]}" -- sh -e run.sh {x}
report_job_outcome '$4 == 2 * $3' "come from the old rain.txt, and the others from the new"
