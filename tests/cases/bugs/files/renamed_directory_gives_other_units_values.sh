#!/bin/bash
# Each member prepares a directory in its scratch directory, removes the one that the model reads, and renames its own
# to that name.
# Expected: every result is that of its own row, or the job has a nonzero status.
# CONTROL=1 gives each member its own name.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
cat > model.sh <<'SCRIPT'
mkdir case
echo "$2" > case/in.txt
rm -rf "${1:?}/$3"
mv -T case "$1/$3" || exit 1
sleep 0.3
value=$(cat "$1/$3/in.txt") && printf %s "$value"
SCRIPT
write_table 30
run_job $hang_timeout --workers 3 --table table.csv -- sh model.sh "$PWD/project" {x} $(is_control && echo 'run_{x}' || echo run)
report_job_outcome '$4 == $3' "are those of another member"
