#!/bin/bash
# Members take turns in one directory under flock. For every fifth, the model stops early with status 0. The wrapper
# tests for done.txt, which is as stale as out.txt.
# Expected: no member is saved with another's value, or the job has a nonzero status.
# CONTROL=1 leaves out that test.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
cat > model.sh <<SCRIPT
cd $PWD/project; exec 9> lock; flock 9
[ \$((\$1 % 5)) = 0 ] || { echo \$1 > out.txt; echo ok > done.txt; }
$(is_control || echo '[ -e done.txt ] || exit 1')
printf %s \$(cat out.txt)
SCRIPT
write_table 30
write_local_site 3 'order = "id"'
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh '{x}'
report_job_outcome "\$3 == \$4" "are another member's output"
