#!/bin/bash
# Without the observer, every tenth member overwrites a progress file, which is left from an earlier run. No member
# reads the file, and nobody else changes it.
# Expected: status 0, with every member saved.
# CONTROL=1 starts without the progress file.
source "$(dirname "$0")/../../lib/serial.sh"

printf '%s\n' 'observe = false' 'unobserved = { inputs = [], side_effects = true }' \
  '[[site]]' 'name = "home"' 'workers = 1' > sites.toml
[ -n "${CONTROL:-}" ] || echo 30 > progress.txt
cat > run.sh <<SCRIPT
sleep 0.1
echo \$1 > flow.txt
[ \$((\$1 % 10)) != 0 ] || echo \$1 > $PWD/progress.txt
SCRIPT
write_table 30
sleep 0.1
run_job $hang_timeout --config sites.toml --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e run.sh '{x}'
((exit_status == 0 && $(count_saved_rows out '$4 == $3') == 30)) && report_pass "all 30 results are correct"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
