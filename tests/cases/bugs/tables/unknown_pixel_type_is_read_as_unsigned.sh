#!/bin/bash
# The .hdr file of a .bil or .flt grid has "PIXELTYPE FLOAT32" or "FLOATINGPOINT", which GDAL reads as floats. The member
# saves the bits as unsigned integers: 1069547520 for a depth of 1.5, with status 0.
# Breaks I14 (.flt and .bil grids are read by their header) and B5 (no value changes its meaning).
# Expected: 1.5 and 2.5, or a failed member that names the keyword.
# Cause: MakeBinaryGrid (src/table/output/formats/esri_grid.cc) takes every word but "float" and "signedint" for unsigned.
# CONTROL=1 writes "PIXELTYPE FLOAT".
source "$(dirname "$0")/../../lib/formats.sh"

require_commands gdallocationinfo
check_grid() {
  rm -rf model_files && mkdir model_files
  printf '\x00\x00\xc0\x3f\x00\x00\x20\x40' > "model_files/$1"
  printf 'BYTEORDER I\nNROWS 1\nNCOLS 2\nNBITS 32\nPIXELTYPE %s\n' "$(select_variant "$2" FLOAT)" > model_files/depth.hdr
  [ "$(gdallocationinfo -valonly "model_files/$1" 0 0)" = 1.5 ] || report_setup_error "GDAL does not read 1.5 from $1"
  run_table --workers 1 --output-array "v=$1" -- cp -r "$PWD/model_files/." .
  check_outcome "$1 with $2" v "1.5 2.5" 'pixeltype|PIXELTYPE'
}
check_grid depth.bil FLOAT32
check_grid depth.flt FLOATINGPOINT
report_findings
