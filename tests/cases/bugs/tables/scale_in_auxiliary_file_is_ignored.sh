#!/bin/bash
# GDAL keeps the scale of a packed grid in a .aux.xml file if the format has no tag for it: a GeoTIFF with
# PROFILE=GeoTIFF, or a .bil file. Depths of 1.5 m and 2.5 m are saved as 150 and 250, with status 0.
# Breaks I14 (scale and offset are applied) and I17 (a grid that needs a .aux.xml file fails).
# Expected: 1.5 and 2.5, or a failed member whose message names the file or the scale.
# Cause: RefuseAuxiliaryFile (src/table/output/array_reader.cc) looks for neither Scale nor Offset, and is called only for TIFF.
# CONTROL=1 writes only a GeoTIFF that has the scale in its own tags.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands gdal_translate gdalinfo
printf 'ncols 2\nnrows 1\nxllcorner 600000\nyllcorner 4000000\ncellsize 10\n150 250\n' > source.asc
check_grid() {
  rm -rf model_files && mkdir model_files
  gdal_translate -q -ot Int16 -a_scale 0.01 "${@:2}" source.asc "model_files/$1" &&
    gdalinfo "model_files/$1" | grep -q 'Scale:0.01' || report_setup_error "GDAL does not read the scale of $1"
  run_table --workers 1 --output-array "v=$1" -- cp -r "$PWD/model_files/." .
  check_outcome "$1" v "1.5 2.5" 'aux\.xml|[Ss]cale'
}
check_grid depth.tif -co "PROFILE=$(select_variant GeoTIFF GDALGeoTIFF)"
[ "${CONTROL:-}" = 1 ] || check_grid depth.bil -of EHdr
report_findings
