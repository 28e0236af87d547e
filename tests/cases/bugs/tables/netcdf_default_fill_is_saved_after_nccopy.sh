#!/bin/bash
# Promise: a NetCDF array keeps its missing values.
# Expected: an element with NetCDF's default fill value is missing, as ncdump and netCDF4-python show it, however the
#   file is stored.
# CONTROL=1 saves the file as the model wrote it.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncgen nccopy ncdump

ncgen -k nc4 -o original.nc <<'CDL' || report_setup_error "ncgen failed"
netcdf original {
dimensions: time = 3;
variables: float flow(time);
data: flow = 1, _, 3;
}
CDL
nccopy -k nc4 -d 4 original.nc compressed.nc || report_setup_error "nccopy failed"
file=$(select_variant compressed.nc original.nc)
[ "$(read_netcdf_values "$file" flow)" = "1 _ 3" ] || report_setup_error "ncdump shows no missing value in $file"
run_array_member "$file"
has_failure_message 'fill|missing' && report_pass "the member fails"
require_success "the run"
metacomm summarize out --field v --output summary.nc 2> /dev/null || report_setup_error "summarize failed"
means=$(read_netcdf_values summary.nc v_mean)
[ "$means" = "1 _ 3" ] && report_pass "the element is missing"
report_failure "the means are [$means], expected [1 _ 3]"
