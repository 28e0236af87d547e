#!/bin/bash
# A member saves a deterministic count of flooded cells, and a random attempt_id. A variable doubles the count at site away.
# Expected: status 2, as when the count is the only column.
# CONTROL=1 saves a constant attempt_id.
# shellcheck disable=SC2016 # The model and awk expand their variables.
source "$(dirname "$0")/../../lib/barrier.sh"

attempt_command=$(is_control && echo "echo 7" || echo "od -An -N2 -tu2 /dev/urandom")
write_two_site_model 'echo $((100 * $1 * ${RAIN_SCALE:-1})) > cells.txt; '"$attempt_command > attempt.txt"
echo 'command_prefix = ["env", "RAIN_SCALE=2"]' >> sites.toml
sed -i '1i live_variables = ["RAIN_SCALE"]' sites.toml
run_two_site_job --output-column flooded_cells=cells.txt --output-column attempt_id=attempt.txt \
  --discard-stdout -- sh model.sh '{x}'
((exit_status == 2)) && report_pass "refused with exit status 2: $(tail -n 1 stderr)"
report_failure "exit status $exit_status; $(count_saved_rows out '$4 != 100 * $3') results have twice the flooded cells"
