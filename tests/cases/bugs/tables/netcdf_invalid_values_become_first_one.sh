#!/bin/bash
# Promise: values outside the valid range are missing; E1, exports have exact values.
# Expected: the CSV export shows such a value as it was, or as a marker that cannot be taken for a result.
# CONTROL=1 declares a _FillValue.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncgen

ncgen -o flow.nc <<CDL || report_setup_error "ncgen failed"
netcdf flow {
dimensions: time = 4;
variables: float flow(time); flow:valid_max = 100.f; $(select_variant '' 'flow:_FillValue = -9999.f;')
data: flow = 1, 150, 300, 900;
}
CDL
run_array_member flow.nc
has_failure_message 'valid_' && report_pass "the member fails"
require_success "the run"
row=$(metacomm export out 2> /dev/null | tail -n 1)
[[ $row == *,1,150,150,150,* ]] && report_failure "the values 1, 150, 300 and 900 are exported in the row $row"
report_pass "the row is $row"
