#!/bin/bash
# Unobserved members each write their own report, and some members always fail.
# Expected: no saved member runs again, since that would rewrite its report.
# CONTROL=1 keeps the observer on.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir reports
echo "[ \$1 -le 6 ] || exit 1; echo \$1 >> $PWD/executions; echo done > $PWD/reports/\$1; printf \$1" > model.sh
write_table 16
write_local_site 1 'order = "id"' "$(is_control || format_unobserved true)"
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh {x}
(($(count_saved_rows out) == 6)) || report_setup_error "$(count_saved_rows out) members are saved"
repetition_count=$(($(wc -l < executions) - 6))
((repetition_count == 0)) && report_pass "each saved member has run once"
report_failure "saved members have run $repetition_count more times"
