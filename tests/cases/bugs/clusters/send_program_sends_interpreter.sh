#!/bin/bash
# An ssh site has send_program = true and program = ["venv/bin/python", "./model.py"]. Both the master's host and the
# site have such a virtual environment. The script is not executable, and the site has an old version of it.
# Expected: the results are those of the current model.py, or the configuration is refused.
# CONTROL=1 makes model.py executable.
source "$(dirname "$0")/../../lib/send_program.sh"

for directory in . lab_project; do
  "$python" -m venv --without-pip $directory/venv || report_setup_error "venv failed"
done
printf 'import sys\nprint(int(sys.argv[-1]) * %d, end="")\n' 1 > lab_project/model.py
printf 'import sys\nprint(int(sys.argv[-1]) * %d, end="")\n' 2 > model.py
[ -z "${CONTROL:-}" ] || chmod +x model.py
write_ssh_sites 'hosts = ["127.0.0.1"]' 'program = ["venv/bin/python", "./model.py"]'
report_program_version
