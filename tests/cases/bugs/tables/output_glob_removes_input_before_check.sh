#!/bin/bash
# Promise: --check runs in the scratch directory; I7, each member has the shared inputs.
# Expected: a check can read the shared input observed.csv, although the output glob *.csv matches its name.
# CONTROL=1 has the glob s*.csv.
source "$(dirname "$0")/../../lib/formats.sh"

echo 1.5 > observed.csv
run_table --workers 1 --shared-input observed.csv --output-file "tables=$(select_variant '' s)*.csv" \
  --check 'cmp observed.csv simulated.csv' -- sh -c 'cp observed.csv simulated.csv; echo 1'
check_outcome "a member that matches the observations" stdout 1
report_findings
