#!/bin/bash
# Members take turns in one project directory, under `flock`. For every fifth, the model stops early with status 0.
# Expected: no member is saved with another member's value, or the job has a nonzero status.
# CONTROL=1 has one worker and no lock.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir project
cat > model.sh <<SCRIPT
cd $PWD/project
$([ -n "${CONTROL:-}" ] || echo 'exec 9> project.lock; flock 9')
[ \$((\$1 % 5)) = 0 ] || echo \$((10 * \$1)) > out.txt
printf %s "\$(cat out.txt)"
SCRIPT
write_table 20
run_job $hang_timeout --workers "$([ -n "${CONTROL:-}" ] && echo 1 || echo 2)" --table table.csv -- sh model.sh '{x}'
report_job_outcome '$4 == 10 * $3' "are the previous member's output"
