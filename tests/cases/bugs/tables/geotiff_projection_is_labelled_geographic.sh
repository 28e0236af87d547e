#!/bin/bash
# Promise: a GeoTIFF keeps its coordinates, and `crs` has its EPSG code.
# Expected: a grid in metres is exported with its own reference system, or with none.
# CONTROL=1 writes the standard keys of EPSG:3857.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncdump gdal_translate

printf 'ncols 2\nnrows 1\nxllcorner -10900000\nyllcorner 4300000\ncellsize 30\n1.5 2.5\n' > grid.asc
for system in EPSG:3857 "$(select_variant ESRI:54009 EPSG:26914)"; do
  gdal_translate -q -a_srs "$system" -co "GEOTIFF_KEYS_FLAVOR=$(select_variant ESRI_PE STANDARD)" grid.asc grid.tif ||
    report_setup_error "gdal_translate failed"
  run_array_member grid.tif
  require_success "the run"
  metacomm export out --output export.nc 2> /dev/null || report_setup_error "export failed"
  [ "$(read_netcdf_attribute export.nc v crs)" != EPSG:4326 ] || add_finding "a grid in $system is exported as EPSG:4326"
done
report_findings
