#!/bin/bash
# As in output_named_by_link_is_missing, but the model has run in its directory before.
# Expected: exit status 0.
# CONTROL=1 has no old results_v2/flow.txt.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir -p model/results_v2
ln -s results_v2 model/latest
[ -n "${CONTROL:-}" ] || echo 50 > model/results_v2/flow.txt
echo "echo \$1 > results_v2/flow.txt" > model/run.sh
write_table 3
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column flow=latest/flow.txt --discard-stdout \
  -- sh -e run.sh '{x}'
((exit_status == 0)) || report_failure "exit status $exit_status: $(metacomm export out 2> /dev/null | tail -n 1)"
report_job_outcome "\$4 == \$3" "are wrong"
