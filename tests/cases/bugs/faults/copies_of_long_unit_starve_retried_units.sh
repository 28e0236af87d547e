#!/bin/bash
# One member of a table takes much longer than the others, and a copy of it occupies the only other worker. The user
# then retries a saved member.
# Expected: the retried member, which takes 0.1 s, is saved again while the long member runs.
# CONTROL=1 has 10 workers.
source "$(dirname "$0")/../../lib/single_host.sh"

echo 'if [ "$1" = 20 ]; then echo copy >> "$2"; sleep 1000; else sleep 0.1; fi; printf %s "$1"' > model.sh
write_table 20
timeout -k 5 600 metacomm run --quiet --output out --workers $(is_control && echo 10 || echo 2) --table table.csv \
  -- sh model.sh {x} "$PWD/executions" > stdout 2> stderr &
wait_for_saved_count out 19
has_copy() { (($(wc -l < executions) >= 2)); }
wait_until 40 has_copy
sleep 10  # The copy is then overdue too.
metacomm retry out --units 3 > retry.log 2>&1 || report_setup_error "metacomm retry failed: $(tail -n 1 retry.log)"
sleep 3
wait_until $hang_timeout has_status out "status['saved_count'] >= 19" && report_pass "the retried member was saved"
report_failure "the retried member is not saved after $hang_timeout s; the long member has $(wc -l < executions) executions"
