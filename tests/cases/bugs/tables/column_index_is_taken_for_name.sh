#!/bin/bash
# The user selects a column of a text output by its number. A comment or a row happens to have the same digits.
# Expected: that column, as in 0.3.0.
# CONTROL=1 has other digits in the comment and in the row.
source "$(dirname "$0")/../../lib/formats.sh"

row=$(seq -s ' ' -f '%g.5' 1200)
check_text_output "column=1200" "# Discharge at $(select_variant 1200 all) nodes\n$row\n$row\n" ,column=1200 "1200.5 1200.5"
check_text_output "column=03" "Jan 01 5.5\nJan $(select_variant 03 02) 6.5\nJan 05 7.5\nJan 07 8.5\n" ,column=03 \
  "5.5 6.5 7.5 8.5" ambiguous
report_findings
