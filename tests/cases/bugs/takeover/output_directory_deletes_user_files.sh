#!/bin/bash
# A table run uses the project directory as its output directory: `--output .`. The user keeps the members' common files
# in ./shared-inputs, passes that with --shared-input, and has a model setting in ./control.json.
# Expected: the user's files are unchanged, whether the run succeeds or the directory is refused.
# CONTROL=1 uses a new output directory.
source "$(dirname "$0")/../../lib/common.sh"

mkdir -p project/shared-inputs && cd project
output_directories+=("$PWD")
echo "elevation 100" > shared-inputs/terrain.asc
echo "field notes" > shared-inputs/notes.txt
echo '{"time_step": 3}' > control.json
printf '%s\n' x 1 2 3 4 > table.csv
user_files=(shared-inputs/terrain.asc shared-inputs/notes.txt control.json)

timeout -k 5 $hang_timeout metacomm run --quiet --workers 2 --output "$([ -n "${CONTROL:-}" ] && echo results || echo .)" \
  --table table.csv --shared-input shared-inputs -- sh -c 'cat shared-inputs/terrain.asc; echo {x}'
exit_status=$?
deleted_files=()
for file in "${user_files[@]}"; do [ -e "$file" ] || deleted_files+=("$file"); done
((${#deleted_files[@]} == 0)) && report_pass "exit status $exit_status, and the user's files remain"
report_failure "exit status $exit_status, and the run has deleted ${deleted_files[*]}"
