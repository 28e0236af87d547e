#!/bin/bash
# A queueing model saves the columns wait_per_job and arrival_rate. A variable doubles the first at site away.
# Expected: status 2.
# CONTROL=1 names that column wait_per_order.
source "$(dirname "$0")/../../serial_common.sh"

write_ssh_site 'command_prefix = ["env", "SERVICE_SCALE=2"]'
cat > model.sh <<'SH'
sleep 0.1
echo $((100 * $1 * ${SERVICE_SCALE:-1})).5 > wait.txt
echo $1.25 > rate.txt
SH
write_table 60
run_job 60 --config sites.toml --table table.csv --output-column "wait_per_$([ -n "${CONTROL:-}" ] && echo order || echo job)=wait.txt" \
  --output-column arrival_rate=rate.txt --discard-stdout -- sh model.sh '{x}'
# shellcheck disable=SC2016 # An awk condition.
report_job_outcome '$4 == 100 * $3 + 0.5' "have twice the wait, with $(grep -c warning stderr) warnings"
