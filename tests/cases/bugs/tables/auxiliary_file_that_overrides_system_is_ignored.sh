#!/bin/bash
# A wrapper corrects the reference system of its model's GeoTIFF with `gdal_edit.py -ro -a_srs`. That writes a .aux.xml
# file, which GDAL and QGIS prefer to the TIFF's own keys. The member is saved with the old system, and the exported map
# lies 540 km west of the member's file. There is no warning.
# Breaks I17 (a grid that needs a .aux.xml file fails) and E13 (a map has the members' position and reference system).
# Expected: gdalinfo gives both files the same center, or the member fails and names the .aux.xml file.
# Cause: RefuseAuxiliaryFile (src/table/output/array_reader.cc) looks for SRS and GeoTransform only if the TIFF has none.
# CONTROL=1 leaves out the .aux.xml file.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands gdal_translate gdalinfo
printf 'ncols 2\nnrows 2\nxllcorner 600000\nyllcorner 4000000\ncellsize 10\n1 2\n3 4\n' > source.asc
mkdir model_files
gdal_translate -q -a_srs EPSG:26914 source.asc model_files/depth.tif || report_setup_error "gdal_translate has failed"
[ "${CONTROL:-}" = 1 ] || echo '<PAMDataset><SRS>EPSG:26915</SRS></PAMDataset>' > model_files/depth.tif.aux.xml
run_table --workers 1 --output-array depth=depth.tif -- cp -r "$PWD/model_files/." .
has_failure_message 'aux\.xml' && report_pass "the member fails for its .aux.xml file"
require_success "the run"
metacomm export out --fields depth --output map.tif 2> stderr || report_setup_error "$(tail -n 1 stderr)"
get_center() { gdalinfo "$1" | sed -n 's/^Center .*) (\(.*\))$/\1/p'; }
expected_center=$(get_center model_files/depth.tif) center=$(get_center map.tif)
[ "$center" = "$expected_center" ] || report_failure "the export is at $center, and the member's file at $expected_center"
report_pass "both files are at $center"
