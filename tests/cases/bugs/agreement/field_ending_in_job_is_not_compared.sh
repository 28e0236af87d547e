#!/bin/bash
# A queueing model saves the columns wait_per_job and arrival_rate. A variable doubles the first at site away.
# Expected: status 2.
# CONTROL=1 names that column wait_per_order.
# shellcheck disable=SC2016 # The model and awk expand their variables.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model 'echo $((100 * $1 * ${SERVICE_SCALE:-1})).5 > wait.txt; echo $1.25 > rate.txt'
echo 'command_prefix = ["env", "SERVICE_SCALE=2"]' >> sites.toml
sed -i '1i live_variables = ["SERVICE_SCALE"]' sites.toml
run_two_site_job --output-column "wait_per_$(is_control && echo order || echo job)=wait.txt" \
  --output-column arrival_rate=rate.txt --discard-stdout -- sh model.sh '{x}'
((exit_status == 2)) && report_pass "refused with exit status 2: $(tail -n 1 stderr)"
report_failure "exit status $exit_status; $(count_saved_rows out '$4 != 100 * $3 + 0.5') results have twice the wait"
