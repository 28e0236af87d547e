#!/bin/bash
# A NetCDF grid in UTM has longitudes and latitudes as auxiliary coordinates, and axes named "east" and "north" without
# a standard name. The GeoTIFF export takes the degrees for metres of the UTM zone: the map of Oklahoma has cells of
# 1 mm, and lies on the equator in the Pacific. There is no warning.
# Breaks E13 (a map has the position and reference system of the members' files).
# Expected: a map at 36 degrees north, or a refused export.
# Cause: ReadGeoreference (src/export/georeference.cc) fits a transform to the first x and y that ClassifyMapAxis
# recognizes, without comparing their kind or units with the reference system.
# CONTROL=1 names the axes x and y.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands ncgen gdalinfo
x=$(select_variant east x) y=$(select_variant north y)
ncgen -o source.nc <<CDL || report_setup_error "ncgen has failed"
netcdf source {
dimensions: $y = 2; $x = 2;
variables:
  double $x($x); $x:units = "m"; double $y($y); $y:units = "m";
  double lon($y, $x); lon:units = "degrees_east"; double lat($y, $x); lat:units = "degrees_north";
  float depth($y, $x); depth:coordinates = "lon lat"; depth:grid_mapping = "crs"; int crs; crs:epsg_code = "EPSG:26914";
data: $x = 600000, 600100; $y = 4000000, 4000100; depth = 1, 2, 3, 4;
  lon = -97.888523, -97.887411, -97.888510, -97.887399; lat = 36.139560, 36.139550, 36.140462, 36.140452;
}
CDL
run_array_member source.nc ,variable=depth
require_success "the run"
metacomm export out --fields v --output map.tif 2> stderr || report_pass "the export is refused: $(tail -n 1 stderr)"
center=$(gdalinfo map.tif | sed -n 's/^Center .*) (\(.*\))$/\1/p')
[[ $center == *97d53*W,*36d\ 8*N ]] || report_failure "the GeoTIFF is at '$center', expected 97d53'W, 36d 8'N"
report_pass "the GeoTIFF is at $center"
