#!/bin/bash
# Promise: each row is one unit; I3, a malformed table is refused.
# Expected: if `sort` or `shuf` has moved the header below some rows, the table is refused, as one of numbers is.
# CONTROL=1 has the header in the first line.
source "$(dirname "$0")/../../lib/formats.sh"

printf 'scenario,roughness\ndry,0.03\nflood,0.04\nwet,0.05\n' | LC_ALL=C $(select_variant sort cat) > table.csv
run_table --workers 1 -- echo {scenario} {roughness}
check_outcome "a sorted table" stdout "dry 0.03|flood 0.04|wet 0.05" 'above the header|header-line'
report_findings
