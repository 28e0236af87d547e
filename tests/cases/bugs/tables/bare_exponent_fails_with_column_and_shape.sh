#!/bin/bash
# A Fortran model writes a receding flow with G12.4, which gives 0.3500-101 below 1e-99. The user declares the column by
# number, and the whole shape.
# Expected: the values, as in 0.3.0. As two numbers, the cell would make its row longer than the others.
# CONTROL=1 has the exponent's letter.
source "$(dirname "$0")/../../lib/formats.sh"

check_text_output "column=2,shape=3" "1 0.2500\n2 0.1250\n3 0.3500$(select_variant '' E)-101\n" ,column=2,shape=3 \
  "0.25 0.125 3.5e-102"
report_findings
