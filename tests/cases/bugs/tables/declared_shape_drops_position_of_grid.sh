#!/bin/bash
# A model writes its maximum depth as depth(time=1, y, x), as SFINCS does, and the output declares shape=2x3, as the manual
# advises. The coordinates are dropped without a message: the exported GeoTIFF has no position and is upside down, and
# `summarize` combines members whose grids are 100 km apart. Every status is 0.
# Breaks I14 and I17 (a grid keeps its coordinates), E13 (maps keep the position) and SU11 (different grids are refused).
# Expected: the position of the member's file, and a refused summary; or failed members.
# Cause: ApplyDeclaredShape (src/table/output/array_reader.cc) accepts shapes that differ only in lengths of 1, but then
# clears the coordinates, the dimension names and the transform.
# CONTROL=1 declares shape=1x2x3.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands ncgen gdalinfo
for member in 1 2; do
  ncgen -o source$member.nc <<CDL || report_setup_error "ncgen has failed"
netcdf source {
dimensions: time = 1; y = 2; x = 3;
variables:
  double x(x); x:standard_name = "projection_x_coordinate"; double y(y); y:standard_name = "projection_y_coordinate";
  float depth(time, y, x); depth:grid_mapping = "crs"; int crs; crs:epsg_code = "EPSG:26914";
data: x = 600000, 600010, 600020; y = 4${member}00000, 4${member}00010; depth = 1, 2, 3, 4, 5, 6;
}
CDL
done
printf 'x\n1\n2\n' > table.csv
run_table --workers 1 --output-array "depth=depth.nc,variable=depth,shape=$(select_variant 2x3 1x2x3)" -- \
  cp "$PWD/source{x}.nc" depth.nc
has_failure_message shape && report_pass "the members fail for their shape"
require_success "the run"
metacomm export out --units 0 --fields depth --output map.tif 2> stderr || report_setup_error "$(tail -n 1 stderr)"
origin=$(gdalinfo map.tif | sed -n 's/^Origin = //p' | sed 's/\.0*//g')
[ "$origin" = "(599995,4100015)" ] || add_finding "the GeoTIFF has the origin '$origin', expected (599995,4100015)"
metacomm summarize out --field depth --output summary.nc 2> stderr && add_finding "the summary combines grids that are 100 km apart"
report_findings
