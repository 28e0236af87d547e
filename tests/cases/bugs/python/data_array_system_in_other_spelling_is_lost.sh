#!/bin/bash
# A function of metacomm.map returns a DataArray whose attribute crs is "epsg:26914" (as pyproj prints it),
# "+init=epsg:26914" (as xarray.open_rasterio sets it) or 26914. The text is exported as if it were WKT, so GDAL finds no
# reference system in the GeoTIFF or in the NetCDF file. metacomm gives no warning.
# Breaks E13 (maps keep the members' reference system); docs/internals/tables.md names "its attribute crs" as the source.
# Expected: GDAL finds UTM zone 14N, or the unit fails, or the export is refused.
# Cause: annotate_labelled_array (python/metacomm/_fields.py) passes on str(crs) unchecked, and the exports take
# anything but "EPSG:CODE" for WKT.
# CONTROL=1 uses only "EPSG:26914".
source "$(dirname "$0")/../../lib/python.sh"

command -v gdalinfo > /dev/null || report_setup_error "gdalinfo is missing"
cat > script.py <<'PYTHON'
import sys
import metacomm, xarray

def simulate(system):
    coordinates = {"y": [4000010.0, 4000000.0], "x": [600000.0, 600010.0]}
    return xarray.DataArray([[1.0, 2.0], [3.0, 4.0]], coordinates, ("y", "x"), attrs={"crs": system})

if __name__ == "__main__":
    system = int(sys.argv[1]) if sys.argv[1].isdigit() else sys.argv[1]
    metacomm.map(simulate, {"system": [system]}, output="out", workers=1, progress=False)
PYTHON
if [ "${CONTROL:-0}" = 1 ]; then systems=(EPSG:26914); else systems=(epsg:26914 +init=epsg:26914 26914); fi
lost_systems=()
for system in "${systems[@]}"; do
  rm -rf out map.tif
  run_script "$system"
  is_script_refused && continue
  require_success "the script"
  metacomm export out --output map.tif 2> stderr || continue
  gdalinfo map.tif 2> /dev/null | grep -q 'UTM zone 14N' || lost_systems+=("$system")
done
((${#lost_systems[@]} == 0)) || report_failure "the GeoTIFF has no reference system for crs = ${lost_systems[*]}"
report_pass "every GeoTIFF has the reference system"
