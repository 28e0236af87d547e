#!/bin/bash
# Promise: a grid's shape and missing value reach the export, and a file that is evidently not bare numbers needs
# format=raw (docs/table-outputs.md, docs/internals/tables.md).
# Trigger: the output is an ESRI float grid, as TUFLOW writes it: depth.flt, described by depth.hdr beside it.
# Expected: the NODATA cell is missing, as in GDAL, or the member fails with a message that names the header.
# Cause: the file is read as raw numbers, so -999 enters the statistics as a depth.
# CONTROL=1 declares missing=-999.
source "$(dirname "$0")/../../lib/real_files.sh"
require_commands ncdump gdalinfo

mkdir grid
"$python" -c 'import struct, sys; sys.stdout.buffer.write(struct.pack("=4f", 0.5, -999, 1.5, 2.25))' > grid/depth.flt
printf 'ncols 2\nnrows 2\nxllcorner 1000.\nyllcorner 2000.\ncellsize 5.\nNODATA_value -999.0\nbyteorder LSBFIRST\n' > grid/depth.hdr
gdalinfo -stats grid/depth.flt | grep -q 'Minimum=0.500' || report_setup_error "GDAL does not mask the cell"
run_table --workers 1 --output-array "v=depth.flt,type=float$(select_variant "" ,missing=-999)" -- \
  cp "$PWD"/grid/depth.{flt,hdr} .
has_failure_message 'hdr|header' && report_pass "the member fails, and the message names the header"
require_success "the run"
run_summary --field v || report_setup_error "summarize failed"
check_values "status 0" summary.nc v_mean "0.5 _ 1.5 2.25"
report_findings
