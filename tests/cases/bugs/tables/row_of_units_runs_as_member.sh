#!/bin/bash
# Promise: a table with a row of units or a repeated header is refused before anything starts.
# Expected: these tables are refused with exit status 2.
# CONTROL=1 has the unit in brackets, and equal column orders.
source "$(dirname "$0")/../../lib/formats.sh"

printf 'rain,multiplier\n%s,\n10.5,1\n20.5,2\n' "$(select_variant mm '[mm]')" > table.csv
run_table --workers 1 -- echo {rain}
check_outcome "one unit" stdout none 'unit|not a number|text above'

printf 'k,n\n0.5,2\n0.6,3\n0.7,4\n%s\n' "$(select_variant $'n,k\n5,0.8' $'k,n\n0.8,5')" > table.csv
run_table --workers 1 -- echo {k} {n}
check_outcome "a second header" stdout none 'header|not a number'
report_findings
