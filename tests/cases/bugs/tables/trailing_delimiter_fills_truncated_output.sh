#!/bin/bash
# A model writes a comma after each value, and stops early with status 0. The user declares `shape` and `missing`.
# Expected: the member fails, as in 0.3.0.
# CONTROL=1 declares no missing value.
source "$(dirname "$0")/../../lib/formats.sh"

keys=,shape=6$(select_variant ,missing=-9999 '')
check_text_output "complete series" '1.5,\n2.5,\n3.5,\n4.5,\n5.5,\n6.5,\n' "$keys" "1.5 2.5 3.5 4.5 5.5 6.5"
check_text_output "3 of 6 lines" '1.5,\n2.5,\n3.5,\n' "$keys" none 'expected|empty|missing'
check_text_output "5 of 6 values" '1.5,2.5,3.5,4.5,5.5,' "$keys" none 'expected|empty|missing'
report_findings
