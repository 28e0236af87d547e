#!/bin/bash
# Promise: --by-position combines the elements of members by their position.
# Expected: for flow(gauge, time), where one member has fewer time steps, each statistic has values of one gauge, or the
#   summary is refused.
# CONTROL=1 has flow(time, gauge).
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncgen ncdump

# write_member_output STEP_COUNT VALUES. The first gauge has the flow 1, and the second 100.
write_member_output() {
  ncgen -o "$1.nc" <<CDL || report_setup_error "ncgen failed"
netcdf output {
dimensions: gauge = 2; time = $1;
variables: float flow($(select_variant 'gauge, time' 'time, gauge'));
data: flow = $2;
}
CDL
}
write_member_output 2 "$(select_variant '1, 1, 100, 100' '1, 100, 1, 100')"
write_member_output 3 "$(select_variant '1, 1, 1, 100, 100, 100' '1, 100, 1, 100, 1, 100')"
printf 'step_count\n2\n3\n' > table.csv
run_table --workers 1 --discard-stdout --output-array flow=result.nc -- cp "$PWD/{step_count}.nc" result.nc
require_success "the run"
metacomm summarize out --field flow --by-position --output summary.nc 2> stderr ||
  report_pass "refused: $(tail -n 1 stderr)"
means=$(read_netcdf_values summary.nc flow_mean)
[[ "$means " =~ ^((1|100)\ )+$ ]] && report_pass "the means are [$means]"
report_failure "the means are [$means], although each gauge has the flow 1 or 100 in every member"
