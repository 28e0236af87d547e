#!/bin/bash
# An output has missing=nan. The user selects the members with or without a value by comparing it with that marker.
# Expected: v=nan selects unit 1 and v!=nan selects unit 0, or the condition is refused.
# CONTROL=1 uses the marker -9999.
source "$(dirname "$0")/../../lib/formats.sh"

marker=$(select_variant nan -9999)
printf '%s\n' x 1 2 > table.csv
run_table --workers 1 --discard-stdout --output-column "v=-,shape=scalar,missing=$marker" -- \
  sh -c 'if [ {x} = 1 ]; then echo 0.5; else echo NA; fi'
require_success "the run"
check_selection() {
  local unit_ids
  metacomm export out --where "$1" > export.csv 2> stderr
  case $? in 0) ;; 2) return ;; *) report_setup_error "export has failed" ;; esac
  unit_ids=$(tail -n +2 export.csv | cut -d , -f 1 | xargs)
  [ "$unit_ids" = "$2" ] || add_finding "$1 selects [$unit_ids], expected [$2]"
}
check_selection "v=$marker" 1
check_selection "v!=$marker" 0
report_findings
