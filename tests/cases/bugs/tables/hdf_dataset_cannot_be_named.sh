#!/bin/bash
# Promise: variable=GROUP/NAME selects a variable, and a failure's message names the key to add (docs/table-outputs.md).
# Trigger: as in a plan file of HEC-RAS, all variables are in groups, and a group is named "RIVER, REACH".
# Expected: the message for an omitted variable lists its path, and that path can be declared: as it is, in quotes, or
# with a backslash before the comma.
# Cause: the list has only the root group's variables, and the declaration is split at every comma.
# CONTROL=1 has one more variable of that name in the root group, and no comma.
source "$(dirname "$0")/../../lib/real_files.sh"
require_commands ncgen

group=$(select_variant 'Mill Creek, Lower' 'Mill Creek Lower')
ncgen -k nc4 -o plan.hdf <<CDL || report_setup_error "ncgen failed"
netcdf plan {
dimensions: time = 2;
$(select_variant "" "variables: float Stage(time); float Flow(time);")
group: Results {
  group: $(select_variant 'Mill\ Creek\,\ Lower' 'Mill\ Creek\ Lower') { variables: float Stage(time); float Flow(time); data: Stage = 1.5, 2.5; Flow = 10, 30; }
}
}
CDL
run_array_member plan.hdf
has_failure_message 'Stage' || add_finding "without variable: $(metacomm failures out | grep -m 1 variable)"
path=Results/$group/Stage
for spelling in "$path" "\"$path\"" "${path//,/\\,}"; do
  run_array_member plan.hdf ",variable=$spelling"
  ((exit_status == 0)) && break
done
check_outcome "variable=$path" v "1.5 2.5"
report_findings
