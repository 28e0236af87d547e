#!/bin/bash
# Promise: summarize refuses members with different coordinates unless --by-position is given.
# Expected: grids in different places are refused.
# CONTROL=1 has grids that are not rotated, with origins 5 km apart.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands gdal_translate

# write_grid FILE EPSG_CODE EASTING ROTATION_TERM
write_grid() {
  cat > grid.vrt <<VRT
<VRTDataset rasterXSize="2" rasterYSize="2">
  <SRS>EPSG:$2</SRS>
  <GeoTransform>$3, 8, $4, 4000000, $4, -8</GeoTransform>
  <VRTRasterBand dataType="Float32" band="1"/>
</VRTDataset>
VRT
  gdal_translate -q grid.vrt "$1" || report_setup_error "gdal_translate failed"
}
# check_refusal LABEL
check_refusal() {
  run_table --workers 1 --discard-stdout --output-array depth=result.tif -- cp "$PWD/{x}.tif" result.tif
  require_success "the run"
  ! metacomm summarize out --field depth --output summary.nc 2> /dev/null || add_finding "$1 are combined"
}
printf 'x\n0\n1\n' > table.csv

write_grid 0.tif 26914 500000 "$(select_variant 6 0)"
write_grid 1.tif 26914 505000 "$(select_variant 6 0)"
check_refusal "rotated grids with different origins"

write_grid 0.tif 26914 500000 0
write_grid 1.tif 26915 "$(select_variant 500000 505000)" 0
check_refusal "grids in different zones"
report_findings
