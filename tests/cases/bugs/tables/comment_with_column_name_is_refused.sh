#!/bin/bash
# An output has the commented header "# year flow", and the comment "# leap year" between its rows.
# Expected: the comment is ignored, as docs/table-outputs.md says, and all members are saved.
# CONTROL=1 has the comment "# 366 days".
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.sh <<SCRIPT
printf '%s\n' '# year flow' "2019 \$1.5" '# $(is_control && echo 366 days || echo leap year)' '2020 3.5' > flow.txt
SCRIPT
write_table 2
write_local_site 1 'max_attempts = 1'
run_job $hang_timeout --config sites.toml --table table.csv --output-column flow.txt,column=flow -- sh model.sh '{x}'
saved_count=$(count_saved_rows out)
((saved_count == 2)) && report_pass "all members are saved"
report_failure "$saved_count of 2 members are saved: $(metacomm failures out | grep -m 1 flow.txt)"
