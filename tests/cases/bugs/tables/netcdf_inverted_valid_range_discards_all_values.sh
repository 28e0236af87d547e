#!/bin/bash
# Promise: a member gets the right value, or fails with a message that names the cause.
# Trigger: the upper end of `valid_range` has overflowed to -2^31, as in channel outputs of WRF-Hydro.
# Expected: the scaled values, or a failed member whose message names the range. No value can lie in such a range.
# Cause: the bounds are applied without a test of their order, so every value is saved as missing, with status 0.
# CONTROL=1 has the range 0 to 2^31 - 1.
source "$(dirname "$0")/../../lib/real_files.sh"
require_commands ncgen ncdump

ncgen -k nc4 -o channel.nc <<CDL || report_setup_error "ncgen failed"
netcdf channel {
dimensions: reach = 3;
variables:
  int baseflow(reach);
  baseflow:_FillValue = -999900; baseflow:scale_factor = 0.25f; baseflow:valid_range = 0, $(select_variant -2147483648 2147483647);
data: baseflow = 6, _, 10;
}
CDL
run_table --workers 1 --require-finite --output-array v=result.nc -- cp "$PWD/channel.nc" result.nc
has_failure_message 'valid' && report_pass "the member fails, and the message names the range"
require_success "the run"
metacomm export out --output export.nc 2> /dev/null || report_setup_error "export failed"
check_values "status 0 with --require-finite" export.nc v "1.5 _ 2.5"
report_findings
