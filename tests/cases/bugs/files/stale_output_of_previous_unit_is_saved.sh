#!/bin/bash
# Members take turns in one project directory. For every fifth, the model stops early with status 0.
# Expected: no member is saved with another member's value, or the job has a nonzero status.
# CONTROL=1 lets no model stop early.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
cat > model.sh <<'SCRIPT'
cd "$1"
[ $(($2 % $3)) = 0 ] || echo $((10 * $2)) > out.txt
printf %s "$(cat out.txt)"
SCRIPT
write_table 20
write_local_site 1 'order = "id"'
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh "$PWD/project" {x} $(is_control && echo 99 || echo 5)
report_job_outcome '$4 == 10 * $3' "are the previous member's output"
