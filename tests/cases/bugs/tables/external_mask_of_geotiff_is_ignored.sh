#!/bin/bash
# GDAL before 3.9 writes a GeoTIFF's mask to FILE.tif.msk by default, and so does rasterio's write_mask. The member is
# saved without it, so the masked dry cell counts as a depth of -9999, with status 0. An internal mask fails the member.
# Breaks I14 (a GeoTIFF keeps its missing values); docs/internals/tables.md says "Masks and further images fail".
# Expected: the member fails, and its message names the mask.
# Cause: ReadOutputArray (src/table/output/array_reader.cc) looks for .aux.xml, .prj and .tfw files, but not for .msk.
# CONTROL=1 writes the mask into the TIFF file.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands gdal_translate gdalinfo
printf 'ncols 2\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 10\nNODATA_value -9999\n1.5 -9999\n' > source.asc
mkdir model_files
gdal_translate -q --config GDAL_TIFF_INTERNAL_MASK "$(select_variant NO YES)" -a_nodata none -mask mask,1 source.asc \
  model_files/depth.tif && gdalinfo model_files/depth.tif | grep -q PER_DATASET || report_setup_error "GDAL has written no mask"
run_table --workers 1 --output-array v=depth.tif -- cp -r "$PWD/model_files/." .
check_outcome "a GeoTIFF with a mask" v none 'mask|\.msk'
report_findings
