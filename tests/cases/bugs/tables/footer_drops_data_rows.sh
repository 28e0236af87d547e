#!/bin/bash
# Promise: docs/table-outputs.md, `skip` and `footer` are the numbers of lines to ignore at the start and end.
# Expected: footer=2 ignores an empty line and the message after it, as skip=2 does at the start, or the member fails.
# CONTROL=1 has dashes in place of the empty lines.
source "$(dirname "$0")/../../lib/formats.sh"

line=$(select_variant '' '-----')
check_text_output "footer=2" "Title\n$line\n1.5\n2.5\n3.5\n$line\nSimulation finished\n" ,skip=2,footer=2 \
  "1.5 2.5 3.5" 'footer'
check_text_output "footer=4" "time Q\n1 1.5\n2 2.5\n3 3.5\n$line\nPeak: 3.5\n$line\nEnd of run\n" ,column=Q,footer=4 \
  "1.5 2.5 3.5" 'footer'
report_findings
