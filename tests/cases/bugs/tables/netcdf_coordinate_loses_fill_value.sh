#!/bin/bash
# Promise: a NetCDF array keeps its missing value and coordinates; E3, they are exported without loss.
# Expected: a missing element of a coordinate is missing in the export, and no element gets another's value.
# CONTROL=1 has no missing or invalid coordinate value.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncgen ncdump

ncgen -o stations.nc <<CDL || report_setup_error "ncgen failed"
netcdf stations {
dimensions: station = 4;
variables:
  float elevation(station); elevation:_FillValue = -9999.f;
  float lon(station); lon:valid_range = -180.f, $(select_variant 180 360).f;
  float flow(station); flow:coordinates = "elevation lon";
data: elevation = 10, $(select_variant _ 20), 30, 40; lon = 0, 90, 200, 270; flow = 1, 2, 3, 4;
}
CDL
run_array_member stations.nc ,variable=flow
require_success "the run"
metacomm export out --output export.nc 2> /dev/null || report_setup_error "export failed"
values=$(read_netcdf_values export.nc elevation)
[[ $values =~ ^10\ (_|NaNf|20)\ 30\ 40$ ]] || add_finding "elevation is [$values], expected [10 _ 30 40]"
values=$(read_netcdf_values export.nc lon)
[[ $values =~ ^0\ 90\ (200\ 270|_\ _|NaNf\ NaNf)$ ]] || add_finding "lon is [$values], expected [0 90 200 270] or [0 90 _ _]"
report_findings
