#!/bin/bash
# Promise: each row is one unit, and comments are skipped; I3, an ambiguous table is refused.
# Expected: a row whose quoted first cell is "# 3 gauge" is a member, and a row that is commented out as #0.6,3 is none.
#   A refusal is right too.
# CONTROL=1 has no space in the quoted cell, and a space in the comments.
source "$(dirname "$0")/../../lib/formats.sh"

cause_pattern='comment|ambiguous|#'
printf 'name,n\n"#%s3 gauge",1\nweir,2\n' "$(select_variant ' ' '')" > table.csv
run_table --workers 1 -- echo {n}
check_outcome "a quoted cell" stdout "1|2" "$cause_pattern"

space=$(select_variant '' ' ')
printf 'k,n\n0.5,2\n#%s0.6,3\n0.7,4\n' "$space" > table.csv
run_table --workers 1 -- echo {n}
check_outcome "a row that is commented out" stdout "2|4" "$cause_pattern"

printf 'k,n\n0.5,2\n#%stoo high, see notes\n0.7,4\n' "$space" > table.csv
run_table --workers 1 -- echo {n}
check_outcome "a comment with a comma" stdout "2|4" "$cause_pattern"
report_findings
