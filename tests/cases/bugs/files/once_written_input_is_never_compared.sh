#!/bin/bash
# A first wrapper edits the project's parameter file in place, and is refused for the conflict. The user restores the
# file, makes the wrapper only read it, and continues with --recompute. Later the user edits the file and appends rows.
# Expected: status 2, with the name of the file. No unit of this revision has written it.
# CONTROL=1 omits the first wrapper.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir project
parameter_path=$PWD/project/parameters.txt
write_parameters() { printf 'rain=0\nfactor=%d\n' "$1" > "$parameter_path"; }
run_arguments=(--workers 3 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e run.sh {x})
write_parameters 1
write_table 6
cat > run.sh <<SCRIPT
sed -i "s/^rain=.*/rain=\$1/" $parameter_path
sleep 0.5
. $parameter_path
echo \$((rain * factor)) > flow.txt
SCRIPT
if [ -z "${CONTROL:-}" ]; then
  run_job $hang_timeout "${run_arguments[@]}"
  ((exit_status == 2)) || report_setup_error "the first wrapper has exit status $exit_status"
fi

write_parameters 1
cat > run.sh <<SCRIPT
sed "s/^rain=.*/rain=\$1/" $parameter_path > parameters.txt
. ./parameters.txt
echo \$((rain * factor)) > flow.txt
SCRIPT
resume_job $hang_timeout --recompute "${run_arguments[@]}"
require_success "the corrected wrapper"

write_parameters 2
write_table 9
resume_job $hang_timeout --append "${run_arguments[@]}"
report_job_outcome '$4 == 2 * $3' "have the old factor, and the others the new"
