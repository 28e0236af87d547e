#!/bin/bash
# Promise: extract restores the saved files.
# Expected: a saved file that the model names "stdout" is restored, or the conflict is refused.
# CONTROL=1 names the file stdout.txt.
source "$(dirname "$0")/../../lib/formats.sh"

name=$(select_variant stdout stdout.txt)
run_table --workers 1 --output-file 'logs=std*' -- sh -c "echo 'mass balance: 0.02' > $name; echo done"
((exit_status == 1 || exit_status == 2)) && report_pass "refused with exit status $exit_status"
require_success "the run"
metacomm extract out --output extracted 2> stderr || report_pass "extract refuses: $(tail -n 1 stderr)"
grep -rq 'mass balance' extracted && report_pass "the file is restored"
report_failure "no extracted file has the saved contents; 0/$name has '$(cat "extracted/0/$name")'"
