#!/bin/bash
# A text output has the shape Nx6 with each row wrapped after 3 values, or Nx2x3 with one line for each time step.
# Expected: the values, as in 0.3.0, and as for every other N.
# CONTROL=1 has 4 time steps.
source "$(dirname "$0")/../../lib/formats.sh"

value_count=$(select_variant 18 24)
check_text_output "Nx2x3" "$(seq "$value_count" | xargs -n 6)\n" ,shape=Nx2x3 "$(seq -s ' ' "$value_count")"
check_text_output "Nx6" "$(seq "$value_count" | xargs -n 3)\n" ,shape=Nx6 "$(seq -s ' ' "$value_count")"
report_findings
