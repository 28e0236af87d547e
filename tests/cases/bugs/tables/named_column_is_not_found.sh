#!/bin/bash
# Promise: docs/table-outputs.md, `column` is a name in the header, and lines that start with # are ignored.
# Expected: the column is read, or the message names the cause and the key to add.
# CONTROL=1 has a letter in the gauge's name, and 20 comment lines.
source "$(dirname "$0")/../../lib/formats.sh"

gauge=$(select_variant '' g)07152000
check_text_output "a gauge number" "date,$gauge,g07153000\n2020-01-01,1.5,2.5\n" ",column=$gauge" 1.5 'column=|by number'
comments=$(seq -f '# setting %g = 1' "$(select_variant 120 20)")
check_text_output "a long comment" "$comments\ntime,Q\n0,1.5\n1,2.5\n" ,column=Q "1.5 2.5" 'skip|100 lines'
report_findings
