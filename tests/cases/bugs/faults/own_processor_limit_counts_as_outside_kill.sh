#!/bin/bash
# The wrapper gives a fast solver one second with `ulimit -t`, and falls back on a robust solver if that is exceeded.
# Expected: the member is saved with the robust solver's value, as it is with observe = false.
# CONTROL=1 sets observe = false.
source "$(dirname "$0")/../../lib/serial.sh"

([ -z "${CONTROL:-}" ] || printf '%s\n' 'observe = false' 'unobserved = { inputs = [], side_effects = false }'; printf '[[site]]\nname = "home"\nworkers = 1\n') > sites.toml
echo '(ulimit -t 1; awk "BEGIN { while (1); }") || echo $((10 * $1)) > flow.txt' > run.sh
write_table 1
run_job $hang_timeout --config sites.toml --table table.csv --output-column flow=flow.txt --discard-stdout -- bash run.sh {x}
((exit_status == 0 && $(count_saved_rows out '$4 == 10') == 1)) && report_pass "the member is saved"
report_failure "exit status $exit_status: $(metacomm failures out | grep -m 1 '^1 unit')"
