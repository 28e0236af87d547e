#!/bin/bash
# Promise: an attempt fails if an output has the wrong shape.
# Expected: a CSV file with four cells in every row fails shape=Nx3, and one of 3 rows and 2 columns fails shape=2x3, as
#   a .npy file does.
# CONTROL=1 declares the files' own shapes.
source "$(dirname "$0")/../../lib/formats.sh"

cause_pattern='shape|cells|expected'
check_text_output "rows of four cells" '0,1.5,2.5,3.5\n1,1.6,2.6,3.6\n2,1.7,2.7,3.7\n' ",shape=$(select_variant Nx3 Nx4)" \
  "$(select_variant none '0 1.5 2.5 3.5 1 1.6 2.6 3.6 2 1.7 2.7 3.7')" "$cause_pattern"
check_text_output "a transposed shape" '1.5,2.5\n1.6,2.6\n1.7,2.7\n' ",shape=$(select_variant 2x3 3x2)" \
  "$(select_variant none '1.5 2.5 1.6 2.6 1.7 2.7')" "$cause_pattern"
report_findings
