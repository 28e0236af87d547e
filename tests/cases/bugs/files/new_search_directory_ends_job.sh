#!/bin/bash
# While Python members run, the user installs a first package with `pip install --user`, and creates directories that
# PYTHONPATH and LD_LIBRARY_PATH name. No member uses a file in them.
# Expected: status 0, with all 20 results.
# CONTROL=1 creates no directory.
source "$(dirname "$0")/../../lib/barrier.sh"

export PYTHONUSERBASE=$PWD/user
unset PYTHONNOUSERSITE
write_blocking_model "$python -c \"print(10 * \$1, end='')\""
write_table 20
write_local_site 1 'order = "id"'
PYTHONPATH=$PWD/modules LD_LIBRARY_PATH=$PWD/tools/lib start_job --config sites.toml --table table.csv -- sh model.sh {x}
wait_for_saved_count out 4
is_control || mkdir -p "$("$python" -m site --user-site)/progress_bar" modules tools/lib
release_barrier
wait_for_job
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == 10 * $3' "are wrong"
