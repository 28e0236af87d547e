#!/bin/bash
# Promise: an empty cell fails the member, unless `missing` gives the value to save for it.
# Expected: an empty first cell is saved as the missing value, or the member fails.
# CONTROL=1 has NA in place of the empty cells.
source "$(dirname "$0")/../../lib/formats.sh"

cell=$(select_variant '' NA)
cause_pattern='empty|missing|ambiguous'
check_text_output "one row" "$cell,0.5,12\n" ,missing=-9999 "-9999 0.5 12" "$cause_pattern"
check_text_output "one row with a shape" "$cell,0.5,12\n" ,missing=-9999,shape=3 "-9999 0.5 12"
check_text_output "one column" "Q\n$cell\n1.5\n2.5\n" ,column=Q,missing=-9999 "-9999 1.5 2.5" "$cause_pattern"
report_findings
