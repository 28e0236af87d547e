#!/bin/bash
# Each member reads its settings, and then skips the model if its output exists on the shared file system. One site has
# outdated settings, which change its results tenfold.
# Expected: every result is that of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
# shellcheck disable=SC2016 # The model and awk expand their variables.
source "$(dirname "$0")/../../lib/barrier.sh"
mkdir peaks
write_two_site_model 'scale=$(cat "$1"); [ -s "$3/$2.txt" ] || echo $((scale * $2)) > "$3/$2.txt"; printf %s "$(cat "$3/$2.txt")"'
echo 10 | tee scale.txt > away_project/scale.txt
is_control || echo 1 > away_project/scale.txt
run_two_site_job -- sh model.sh scale.txt '{x}' "$PWD/peaks"
report_job_outcome '$4 == 10 * $3' "come from the other site's scale.txt"
