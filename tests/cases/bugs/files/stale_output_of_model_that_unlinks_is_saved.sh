#!/bin/bash
# Members take turns in one project directory. The model unlinks its output just before it writes it, as many writers
# do. For every fifth member, it stops early with status 0.
# Expected: no member is saved with another member's value, or the job has a nonzero status.
# CONTROL=1 lets the model truncate its output.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir project
cat > model.sh <<SCRIPT
cd $PWD/project
if [ \$((\$1 % 5)) != 0 ]; then
  $([ -n "${CONTROL:-}" ] || echo rm -f out.txt)
  echo \$((10 * \$1)) > out.txt
fi
printf %s "\$(cat out.txt)"
SCRIPT
write_table 20
printf '%s\n' 'order = "id"' '[[site]]' 'name = "home"' 'workers = 1' > sites.toml
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh '{x}'
report_job_outcome '$4 == 10 * $3' "are the previous member's output"
