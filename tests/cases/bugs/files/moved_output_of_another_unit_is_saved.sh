#!/bin/bash
# The model writes its output to a fixed absolute path, as one whose configuration names an output directory does. The
# wrapper then moves that file into its scratch directory, where it is the declared output. Two workers run at once.
# Expected: status 2, or each member's own value.
# CONTROL=1 uses cp in place of mv, which is refused.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model_output
cat > run.sh <<SCRIPT
sleep 0.\$((\$1 % 3))\$((\$1 % 7))
echo \$((10 * \$1)) > $PWD/model_output/flow.txt
sleep 0.04
$([ -n "${CONTROL:-}" ] && echo cp || echo mv) $PWD/model_output/flow.txt .
SCRIPT
write_table 30
run_job $hang_timeout --workers 2 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e run.sh {x}
((exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
wrong_count=$(count_saved_rows out '$4 != 10 * $3')
((exit_status <= 1 && wrong_count == 0)) && report_pass "every saved result is the member's own"
report_failure "exit status $exit_status; $wrong_count of $(count_saved_rows out) saved results are another member's"
