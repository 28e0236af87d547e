#!/bin/bash
# Promise: ambiguous text is refused; I2, other cells reach the model as written.
# Expected: a column with three decimals, such as 1.234, keeps its values whatever an unused column has, or is refused.
# CONTROL=1 has labels with a slash.
source "$(dirname "$0")/../../lib/formats.sh"

mark=$(select_variant , /)
cause_pattern='ambiguous|decimal'
check_text_output "CSV output" "cell,Q\n\"12${mark}7\",1.234\n\"13${mark}7\",25.500\n" ,column=Q "1.234 25.5" "$cause_pattern"
check_text_output "tab-separated output" "cell\tQ\n12${mark}7\t1.234\n13${mark}7\t25.500\n" ,column=Q "1.234 25.5" \
  "$cause_pattern"
printf "layers\tk\n1${mark}2\t1.250\n2${mark}3\t2.500\n" > table.csv
run_table --workers 1 -- echo {k}
check_outcome "tab-separated table" stdout "1.25|2.5" "$cause_pattern"
report_findings
