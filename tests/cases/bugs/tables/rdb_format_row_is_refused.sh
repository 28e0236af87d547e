#!/bin/bash
# Promise: where the input has one clear meaning, only the right value passes (tests/cases/tables.sh).
# Trigger: a USGS RDB file. Its row below the header has the column formats, such as 5s, 10d and 16N.
# Expected: that row is skipped, in a member table and in an output that selects a column by its name.
# Cause: no rule or key skips a row below the header; `skip` removes the header too.
# CONTROL=1 leaves out that row.
source "$(dirname "$0")/../../lib/real_files.sh"

text='# Annual peaks\n#\nagency_cd\tsite_no\tpeak_dt\tpeak_tm\tpeak_va\tgage_ht\n'
text+=$(select_variant '5s\t15s\t10d\t6s\t8s\t8s\n' '')
text+='USGS\t07000001\t2001-05-20\t\t4120\t12.40\nUSGS\t07000001\t2002-06-14\t05:45\t980\t7.15\n'
check_text_output "an output" "$text" ,column=peak_va "4120 980"
printf "$text" > table.csv
run_table --workers 1 -- echo {site_no} {peak_va}
check_outcome "a member table" stdout "07000001 4120|07000001 980"
report_findings
