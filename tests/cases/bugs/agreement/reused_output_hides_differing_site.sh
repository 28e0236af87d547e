#!/bin/bash
# Each member leaves its output on a file system that both sites share, and skips the model if that output exists. One
# site has an outdated data file, which changes its results tenfold.
# Expected: every result is that of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir peaks
write_two_site_model '[ -s "$3/$2.txt" ] || echo $(($(cat "$1") * $2)) > "$3/$2.txt"; printf %s "$(cat "$3/$2.txt")"'
echo 10 > scale.txt
echo $(is_control && echo 10 || echo 1) > away_project/scale.txt
run_two_site_job -- sh model.sh scale.txt {x} "$PWD/peaks"
report_job_outcome '$4 == 10 * $3' "come from the other site's scale.txt"
