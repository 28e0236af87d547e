#!/bin/bash
# Promise: a NetCDF variable is read with its scale and offset applied.
# Expected: with scale_factor = "0.005", stored as text, the values are unpacked or the member fails.
# CONTROL=1 stores the attribute as a number.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncgen

ncgen -o packed.nc <<CDL || report_setup_error "ncgen failed"
netcdf packed {
dimensions: time = 2;
variables: short flow(time); flow:scale_factor = $(select_variant '"0.005"' 0.005);
data: flow = 200, 400;
}
CDL
run_array_member packed.nc
check_outcome "packed.nc" v "1 2" 'scale'
report_findings
