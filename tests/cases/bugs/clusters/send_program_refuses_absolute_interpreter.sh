#!/bin/bash
# An ssh site has send_program = true and program = ["/PREFIX/venv/bin/python", "./model.py"], as with conda or a
# module.
# Expected: status 0, and ten results of the current model.py.
# CONTROL=1 makes model.py executable.
source "$(dirname "$0")/../../lib/send_program.sh"

"$python" -m venv --without-pip venv || report_setup_error "venv failed"
printf 'import sys\nprint(int(sys.argv[-1]) * 2, end="")\n' > model.py
[ -z "${CONTROL:-}" ] || chmod +x model.py
write_ssh_sites 'hosts = ["127.0.0.1"]' "program = [\"$work_directory/venv/bin/python\", \"./model.py\"]"
write_table 10
run_job $hang_timeout --config sites.toml --table table.csv -- ./model '{x}'
current_count=$(count_saved_rows out '$4 == 2 * $3')
((exit_status == 0 && current_count == 10)) && report_pass "ten results are those of model.py"
report_failure "exit status $exit_status and $current_count results: $(tail -n 1 stderr)"
