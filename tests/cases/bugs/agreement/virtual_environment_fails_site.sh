#!/bin/bash
# Each site has a virtual environment of the system's Python in its own home directory, which the wrapper activates. Its
# `activate` and `pyvenv.cfg` contain its path.
# Expected: status 0 without `site_files` ("the files of installed packages need no declaration").
# CONTROL=1 does not activate the environment.
source "$(dirname "$0")/../../lib/barrier.sh"

for home in home away_home; do
  "$python" -m venv --without-pip --system-site-packages $home/venv || report_setup_error "venv has failed"
done
activation="source $PWD/\${METACOMM_SITE/away/away_home}/venv/bin/activate"
! is_control || activation=:
write_two_site_model "$activation; python3 -c \"print(10 * \$1, end='')\""
run_two_site_job -- bash model.sh {x}
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == 10 * $3' "are wrong"
