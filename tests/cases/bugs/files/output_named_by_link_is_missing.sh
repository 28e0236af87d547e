#!/bin/bash
# A model's directory has the link latest -> results_v2. The model writes results_v2/flow.txt, and the output is
# declared as latest/flow.txt. The link is staged as a separate directory, so every member fails: the output is missing.
# Expected: exit status 0, because a member gets a copy as from `cp -a`, with its links (docs/table-members.md).
# CONTROL=1 declares results_v2/flow.txt.
source "$(dirname "$0")/../../lib/serial.sh"

output_path=latest/flow.txt
[ -z "${CONTROL:-}" ] || output_path=results_v2/flow.txt
mkdir -p model/results_v2
ln -s results_v2 model/latest
cat > model/run.sh <<'SCRIPT'
echo "$1" > results_v2/flow.txt
SCRIPT
write_table 3
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column "flow=$output_path" --discard-stdout \
  -- sh -e run.sh '{x}'
correct_count=$(count_saved_rows out "\$4 == \$3")
((exit_status == 0 && correct_count == 3)) && report_pass "all 3 results are correct"
report_failure "exit status $exit_status: $(metacomm export out 2> /dev/null | tail -n 1)"
