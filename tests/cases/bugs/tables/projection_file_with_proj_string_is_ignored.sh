#!/bin/bash
# The .prj file beside a grid has a PROJ string or "EPSG:26914". The member is saved without a reference system and
# without a message, so its exported map has none.
# Breaks I17 (a grid that needs "a .prj that is not WKT fails, and names the key").
# Expected: the export has UTM zone 14, or the member fails and names crs=.
# Cause: AddCompanionGeoreference (src/table/output/array_reader.cc) refuses only ArcInfo's form, and ignores all others.
# CONTROL=1 writes ArcInfo's form.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands gdalinfo
mkdir model_files
printf 'ncols 2\nnrows 2\nxllcorner 600000\nyllcorner 4000000\ncellsize 10\n1 2\n3 4\n' > model_files/depth.asc
for system in '+proj=utm +zone=14 +datum=NAD83 +units=m' EPSG:26914; do
  select_variant "$system" $'Projection UTM\nZone 14\nDatum NAD83\n' > model_files/depth.prj
  run_table --workers 1 --output-array depth=depth.asc -- cp -r "$PWD/model_files/." .
  has_failure_message 'crs=' && continue
  require_success "the run"
  metacomm export out --fields depth --output map.tif 2> stderr || report_setup_error "$(tail -n 1 stderr)"
  gdalinfo map.tif | grep -qi 'UTM zone 14' || add_finding "'$system' is dropped"
done
report_findings
