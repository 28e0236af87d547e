#!/bin/bash
# On the system calls of Linux 3.10, each member builds a series in its own file outside the scratch directory, and
# prints its sum. One member takes much longer than the others.
# Expected: every sum is right, or the job has a nonzero status.
# CONTROL=1 has a current kernel.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir series
cat > model.sh <<'SCRIPT'
path=$1/$2.txt
: > "$path"
for step in 1 2 3 4 5 6 7 8 9 10; do
  echo $((step * $2)) >> "$path"
  [ "$2" != 12 ] || sleep 1.5
done
awk '{ sum += $1 } END { printf "%d", sum }' "$path"
SCRIPT
write_old_kernel_site 2
write_table 12
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh "$PWD/series" {x}
report_job_outcome '$4 == 55 * $3' "are sums over the lines of two executions"
