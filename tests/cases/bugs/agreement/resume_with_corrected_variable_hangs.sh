#!/bin/bash
# Members write their own reports, and wait until the license server at LICENSE_PORT answers. The server moves to another
# port, so the user cancels the job, and resumes it with the new LICENSE_PORT. The check runs a member with the earlier
# value, which never ends and occupies the worker.
# Expected: the resume saves the 10 remaining members of 0.2 s.
# CONTROL=1 keeps the earlier port open too.
source "$(dirname "$0")/../../lib/barrier.sh"

# The files port.* stand for the server. The observer ignores their paths below /proc.
mkdir reports
write_blocking_model "until [ -e /proc/$$/cwd/port.\$LICENSE_PORT ]; do sleep 0.2; done
echo done > $PWD/reports/\$1.txt; printf \$1"
write_table 20
write_local_site 1 'order = "id"'
sed -i '1i live_variables = ["LICENSE_PORT"]' sites.toml
command=(--config sites.toml --table table.csv -- sh model.sh '{x}')
touch port.27000
LICENSE_PORT=27000 start_job "${command[@]}"
cancel_job_after 10
release_barrier
touch port.27001
is_control || rm port.27000
LICENSE_PORT=27001 resume_job $hang_timeout "${command[@]}"
((exit_status == 0)) && report_pass "all $(count_saved_rows out) members are saved after $elapsed_ms ms"
report_failure "exit status $exit_status with $(count_saved_rows out) of 20 results after $elapsed_ms ms"
