#!/bin/bash
# Promise: --text-column passes a column on as written.
# Expected: the codes 7, 1E2 and 2.5 of a declared text column reach the model and the export unchanged.
# CONTROL=1 uses placeholders without a width.
source "$(dirname "$0")/../../lib/formats.sh"

# check_cells LABEL EXPECTED_CELLS compares the members' outputs as text.
check_cells() {
  ((exit_status == 2)) && grep -qE 'text-column|does not fit' stderr && return
  require_success "the run with $1"
  metacomm extract out --output extracted 2> /dev/null || report_setup_error "extract failed"
  local actual=$(cat extracted/*/stdout | xargs)
  [ "$actual" = "$2" ] || add_finding "$1: the model got [$actual], expected [$2]"
}

printf 'code,k\n7,1\n1E2,2\n2.5,3\n' > table.csv
run_table --workers 1 --text-column code -- echo "$(select_variant '{code:8}' '{code}')"
check_cells "a placeholder" "7 1E2 2.5"

printf "$(select_variant 'ptf ~\n~code    ~' '{code}')\n" > input.tpl
run_table --workers 1 --text-column code --template input.tpl -- cat input
check_cells "a template" "7 1E2 2.5"

printf 'code,k\n1234.56789,1\n1234.56788,2\n' > table.csv
run_table --workers 1 --text-column code --round-to-field -- echo "$(select_variant '{code:6}' '{code}')"
check_cells "--round-to-field" "1234.56789 1234.56788"
report_findings
