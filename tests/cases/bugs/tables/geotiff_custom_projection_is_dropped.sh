#!/bin/bash
# Promise: a grid's coordinates reach the NetCDF export (docs/table-outputs.md).
# Trigger: the projection has no EPSG code, as the Albers projection in feet of US flood studies with HEC-RAS.
# Expected: the export describes the projection. Its x and y cannot be located otherwise, and the files are gone.
# Cause: only an EPSG code or ESRI's WKT is read from the GeoTIFF keys, not the projection's parameters.
# CONTROL=1 uses the same projection in metres, which is EPSG:5070.
source "$(dirname "$0")/../../lib/real_files.sh"
require_commands gdal_translate ncdump

printf 'ncols 2\nnrows 1\nxllcorner -900000\nyllcorner 4800000\ncellsize 30\n1.5 2.5\n' > grid.asc
system=$(select_variant '+proj=aea +lat_0=23 +lon_0=-96 +lat_1=29.5 +lat_2=45.5 +datum=NAD83 +units=ft' EPSG:5070)
gdal_translate -q -a_srs "$system" grid.asc grid.tif || report_setup_error "gdal_translate failed"
run_array_member grid.tif
require_success "the run"
metacomm export out --output export.nc 2> /dev/null || report_setup_error "export failed"
ncdump -h export.nc | grep -qiE 'albers|proj=aea|EPSG:5070' || add_finding "the export has no reference system, expected Albers"
report_findings
