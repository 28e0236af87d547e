#!/bin/bash
# Promise: comments and titles are skipped, and ambiguous text is refused.
# Expected: a comment that mentions a column's name does not change which column is read.
# CONTROL=1 has comments of the same length that mention no column.
source "$(dirname "$0")/../../lib/formats.sh"

rows='0 1.2 5.5\n1 1.3 6.5\n2 1.4 7.5\n'
comment=$(select_variant '# Q in m3/s' '# Discharge in m3/s')
check_text_output "output with two comment lines" "$comment\n# time stage Q\n$rows" ,column=Q "5.5 6.5 7.5" 'ambiguous|header'
check_text_output "output with a comment and a header" "$comment\ntime stage Q\n$rows" ,column=Q "5.5 6.5 7.5"

comment=$(select_variant '# Varies n and k' '# Varies two soil values')
printf '%s\n# id k n depth\n1 0.5 30 7\n2 0.6 40 8\n' "$comment" > table.csv
run_table --workers 1 -- echo {k} {n}
check_outcome "table with two comment lines" stdout "0.5 30|0.6 40" 'ambiguous|header-line'

printf '%s\nk,n\n0.5,30\n' "$(select_variant '# k was sampled with seed 42' '# Sampled in the second campaign')" > table.csv
run_table --workers 1 -- sh -c 'echo "$1"' sh {k} {seed}
check_outcome "table with a comment and a header" stdout "0.5"
report_findings
