#!/bin/bash
# A grid's .prj file has ESRI's compound form with codes: PROJCS[...,AUTHORITY["EPSG",26914]],VERTCS[...,AUTHORITY["EPSG",5703]].
# The exported GeoTIFF declares the vertical datum 5703 as its projected system, so GDAL cannot place the map.
# There is no warning.
# Breaks I17 (a compound system is kept) and E13 (a map has the members' reference system).
# Expected: gdalinfo gives the member's file and the export the same center.
# Cause: FindGeotiffCodes (src/export/geotiff/geotiff_file.cc) takes the last code of a text that starts with PROJCS.
# CONTROL=1 leaves out the code of the vertical system.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands gdalinfo gdalsrsinfo
mkdir model_files
printf 'ncols 2\nnrows 2\nxllcorner 600000\nyllcorner 4000000\ncellsize 10\n1 2\n3 4\n' > model_files/depth.asc
horizontal=$(gdalsrsinfo --single-line -o wkt_esri EPSG:26914 | tr -d '\n')
vertical=$(gdalsrsinfo --single-line -o wkt_esri EPSG:5703 | tr -d '\n')
echo "${horizontal%]},AUTHORITY[\"EPSG\",26914]],${vertical%]}$(select_variant ',AUTHORITY["EPSG",5703]' '')]" > model_files/depth.prj
run_table --workers 1 --output-array depth=depth.asc -- cp -r "$PWD/model_files/." .
require_success "the run"
metacomm export out --fields depth --output map.tif 2> stderr || report_setup_error "$(tail -n 1 stderr)"
get_center() { gdalinfo "$1" 2> /dev/null | sed -n 's/^Center .*) (\(.*\))$/\1/p'; }
expected_center=$(get_center model_files/depth.asc) center=$(get_center map.tif)
[ -n "$expected_center" ] || report_setup_error "GDAL cannot place the member's file"
[ "$center" = "$expected_center" ] || report_failure "the export is at '$center', and the member's file at $expected_center"
report_pass "both files are at $center"
