#!/bin/bash
# A profile has river stations such as 10+50.25 in its first column, and stages in its second. column=Stage fails, with
# the advice "select the column by number". With column=2,skip=1 the member then saves 50.25 and 0, the ends of the
# stations, in place of the stages 7.5 and 8.5. The status is 0, also with shape=2 and delimiter=space.
# Breaks I13 (ambiguous text fails the member; no value is shifted).
# Expected: 7.5 and 8.5, or a failed member that names the cell.
# Cause: CellReader::AppendTouchingNumbers (src/table/output/text/text_cells.cc) splits a cell at "+" as it does at "-",
# even after an integer and before a leading zero, and a column's number is not checked against anything.
# CONTROL=1 writes the stations as plain numbers.
source "$(dirname "$0")/../../lib/formats.sh"

plus=$(select_variant + '')
check_text_output "stations" "Station   Stage\n10${plus}50.25   7.50\n11${plus}00.00   8.50\n" \
  ",column=2,skip=1,shape=2,delimiter=space" "7.5 8.5" '10\+50'
report_findings
