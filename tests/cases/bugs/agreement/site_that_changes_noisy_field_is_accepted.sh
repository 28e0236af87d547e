#!/bin/bash
# A Monte Carlo model seeds itself, and its result varies by up to 5% between executions. One site has an outdated data
# file, which makes its results 1,000 times as large.
# Expected: every result is within 10% of that of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model 'awk -v x="$2" -v noise="$(od -An -N2 -tu2 /dev/urandom)" \
  "{ printf \"%.6f\", \$1 * x * (0.95 + noise / 655360) }" "$1"'
echo 1 > scale.txt
echo $(is_control && echo 1 || echo 1000) > away_project/scale.txt
run_two_site_job -- sh model.sh scale.txt {x}
report_job_outcome '$4 > 0.9 * $3 && $4 < 1.1 * $3' "come from the other site's scale.txt"
