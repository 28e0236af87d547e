#!/bin/bash
# Promise: a column of a text output is read correctly, or the member fails with the key to add.
# Expected: a label such as 2*CO2 is one cell of a CSV file, quoted or not.
# CONTROL=1 has the label 2xCO2.
source "$(dirname "$0")/../../lib/formats.sh"

label=$(select_variant '2*CO2' 2xCO2)
text="scenario,peak,volume\n\"$label\",1.5,30.5\n\"$label\",1.6,31.5\n"
check_text_output "column by number" "$text" ,column=3,skip=1 "30.5 31.5" 'ambiguous|repeat'
check_text_output "column by name" "$text" ,column=volume "30.5 31.5"
report_findings
