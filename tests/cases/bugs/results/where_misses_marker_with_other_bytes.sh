#!/bin/bash
# `--where` and `--lowest` take a missing value for a number if its bytes differ from the marker's: Fortran's -0.000 with
# missing=0, and -9999.9 with type=long_double,missing=-9999.9. `summarize` treats the same values as missing.
# Also, a long double that the model printed as 0.1 does not satisfy `--where 'v>=0.1'`.
# Breaks E5 (a missing value is neither above nor below a number; --where selects as documented).
# Expected: only the member with 0.1 satisfies v<1 and v>=0.1, and it is the lowest.
# Cause: ScanField (src/export/selection.cc) compares the marker's bytes, and ParseElement and ParseIntegerOrDouble
# read the marker and the operand as a double for every type.
# CONTROL=1 prints 0.000, and declares type=double.
source "$(dirname "$0")/../../lib/formats.sh"

# check_selections MARKER_TEXT KEYS runs a member that prints MARKER_TEXT, and one that prints 0.1.
check_selections() {
  local selection unit_ids
  printf 'x\n%s\n0.1\n' "$1" > table.csv
  run_table --workers 1 --output-column "v=-,shape=scalar,$2" -- echo '{x}'
  require_success "the run"
  for selection in '--where v<1' '--where v>=0.1' '--lowest 1 --by v'; do
    read -ra options <<< "$selection"
    unit_ids=$(metacomm export out --fields v "${options[@]}" 2> /dev/null | sed '1d; s/,.*//' | xargs)
    [ "$unit_ids" = 1 ] || add_finding "$2: $selection selects the units '$unit_ids', expected 1"
  done
}
check_selections "$(select_variant -0.000 0.000)" missing=0
check_selections -9999.9 "missing=-9999.9,type=$(select_variant long_double double)"
report_findings
