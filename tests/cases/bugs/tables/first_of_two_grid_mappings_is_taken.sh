#!/bin/bash
# A NetCDF grid has CF's extended attribute grid_mapping = "wgs84: lat lon utm: x y". The member is saved with WGS 84, and
# the GeoTIFF export has the metres of x and y as degrees: longitude 600,000. There is no warning.
# Breaks I17 (a grid keeps its reference system) and E13.
# Expected: the export is in UTM zone 14N, or the member fails.
# Cause: FindGridMapping (src/table/output/formats/netcdf.cc) takes the first mapping, whichever coordinates it lists.
# CONTROL=1 lists the two mappings in the other order.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands ncgen gdalinfo
ncgen -o source.nc <<CDL || report_setup_error "ncgen has failed"
netcdf source {
dimensions: y = 2; x = 2;
variables:
  double x(x); x:standard_name = "projection_x_coordinate"; double y(y); y:standard_name = "projection_y_coordinate";
  double lon(y, x); lon:units = "degrees_east"; double lat(y, x); lat:units = "degrees_north";
  int wgs84; wgs84:grid_mapping_name = "latitude_longitude"; int utm; utm:epsg_code = "EPSG:26914";
  float depth(y, x); depth:coordinates = "lon lat";
  depth:grid_mapping = "$(select_variant 'wgs84: lat lon utm: x y' 'utm: x y wgs84: lat lon')";
data: x = 600000, 600100; y = 4000000, 4000100; depth = 1, 2, 3, 4;
  lon = -97.888523, -97.887411, -97.888510, -97.887399; lat = 36.139560, 36.139550, 36.140462, 36.140452;
}
CDL
run_array_member source.nc ,variable=depth
has_failure_message 'crs=' && report_pass "the member fails"
require_success "the run"
metacomm export out --fields v --output map.tif 2> stderr || report_setup_error "$(tail -n 1 stderr)"
center=$(gdalinfo map.tif | sed -n 's/^Center .*) (\(.*\))$/\1/p')
[[ $center == *97d53*W,*36d\ 8*N ]] || report_failure "the GeoTIFF is at '$center', expected 97d53'W, 36d 8'N"
report_pass "the GeoTIFF is at $center"
