#!/bin/bash
# Promise: a grid's coordinates reach the NetCDF export (docs/table-outputs.md), which follows CF 1.9 (docs/results.md).
# Trigger: the grid comes from a GeoTIFF. GDAL, and so QGIS and rasterio, then read the export and the summary mirrored
# from north to south, at the origin 0,0 and with cells of size 1. An ESRI ASCII grid (FORMAT=asc) is affected too.
# Cause: the x and y that src/table/output/formats/geotiff.cc creates have neither `axis` nor `standard_name`.
# With CONTROL=1, the member writes NetCDF, whose coordinates have these attributes.
source "$(dirname "$0")/../../lib/common.sh"
command -v gdal_translate > /dev/null || report_setup_error "gdal_translate is not in PATH"

printf 'ncols 3\nnrows 3\nxllcorner 740000\nyllcorner 4050000\ncellsize 10\n7 8 9\n4 5 6\n1 2 3\n' > source.asc
grid=depth.${FORMAT:-tif}
[ -z "${CONTROL:-}" ] || grid=depth.nc
gdal_translate -q -ot Float32 -a_srs EPSG:32616 source.asc "$grid" || report_setup_error "GDAL cannot write $grid"
printf 'x\n1\n' > table.csv
run_job $hang_timeout --workers 1 --table table.csv --discard-stdout --output-array "depth=$grid${CONTROL:+,variable=Band1}" -- cp "$PWD/$grid" .
[ $exit_status = 0 ] || report_setup_error "the run has status $exit_status: $(tail -n 1 stderr)"
metacomm summarize out --field depth --output summary.nc 2> /dev/null || report_setup_error "summarize has failed"

print_first_cell() { gdal_translate -q -of XYZ "$1" /vsistdout/ 2> /dev/null | head -n 1; }
expected=$(print_first_cell source.asc)
actual=$(print_first_cell NETCDF:summary.nc:depth_maximum)
[ -n "$actual" ] || report_setup_error "GDAL cannot read NetCDF"
[ "$actual" = "$expected" ] || report_failure "GDAL's upper left cell (x, y, value) is [$actual] instead of [$expected]"
report_pass "GDAL's upper left cell is [$actual]"
