#!/bin/bash
# Promise: a grid's coordinates reach the NetCDF file, which follows CF 1.9 (docs/table-outputs.md, docs/results.md).
# Trigger: the members write GeoTIFF files, and the summary is opened with GDAL, as QGIS does.
# Expected: GDAL finds the same origin and the same north-western cell as in a member's file.
# Cause: x and y get no `axis` or `standard_name`, and there is no `grid_mapping` variable.
# CONTROL=1 has the members write the same grid as NetCDF.
source "$(dirname "$0")/../../lib/real_files.sh"
require_commands gdal_translate gdalinfo gdallocationinfo

printf 'ncols 3\nnrows 2\nxllcorner 500000\nyllcorner 4000000\ncellsize 10\n1.5 2.5 3.5\n4.5 5.5 6.5\n' > grid.asc
grid=$(select_variant grid.tif grid.nc)
gdal_translate -q -a_srs EPSG:32614 grid.asc "$grid" || report_setup_error "gdal_translate failed"
run_array_member "$grid" "$(select_variant "" ,variable=Band1)"
require_success "the run"
run_summary --field v || report_setup_error "summarize failed"

origin=$(gdalinfo NETCDF:summary.nc:v_maximum 2> /dev/null | grep '^Origin')
[ "$origin" = "$(gdalinfo "$grid" | grep '^Origin')" ] || add_finding "GDAL finds [${origin:-no origin}], expected (500000,4000020)"
value=$(gdallocationinfo -valonly NETCDF:summary.nc:v_maximum 0 0 2> /dev/null)
[ "$value" = 1.5 ] || add_finding "GDAL shows $value in the north-western cell, expected 1.5"
report_findings
