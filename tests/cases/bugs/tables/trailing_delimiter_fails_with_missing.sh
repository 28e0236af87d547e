#!/bin/bash
# A model writes a tab or a comma after each value, and marks missing values with -9999. The user declares that marker.
# Expected: the values, as in 0.3.0, and as without `missing`.
# CONTROL=1 declares no missing value.
source "$(dirname "$0")/../../lib/formats.sh"

keys=$(select_variant ,missing=-9999 '')
check_text_output "tabs" '1.5\t-9999\t3.5\t\n' "$keys" "1.5 -9999 3.5"
check_text_output "commas, ragged=yes" '1.5,-9999,3.5,\n4.5,\n' "$keys,ragged=yes" "1.5 -9999 3.5 4.5"
report_findings
