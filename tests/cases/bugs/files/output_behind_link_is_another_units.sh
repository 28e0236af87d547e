#!/bin/bash
# The wrapper links the project's output directory into its scratch directory, as it links the data. The model writes
# output/flow.txt, which is the declared output. Four workers run at once.
# Expected: a refusal, or each member's own value.
# CONTROL=1 creates a directory in place of the link.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir output_files
cat > run.sh <<SCRIPT
$([ -n "${CONTROL:-}" ] && echo mkdir || echo ln -s "$PWD/output_files") output
sleep 0.0\$((\$1 % 7))
echo \$((10 * \$1)) > output/flow.txt
sleep 0.1
SCRIPT
write_table 40
run_job $hang_timeout --workers 4 --table table.csv --output-column flow=output/flow.txt --discard-stdout -- sh -e run.sh {x}
((exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
wrong_count=$(count_saved_rows out '$4 != 10 * $3')
((exit_status <= 1 && wrong_count == 0)) && report_pass "every saved result is the member's own"
report_failure "exit status $exit_status; $wrong_count of $(count_saved_rows out) saved results are another member's"
