#!/bin/bash
# Promise: GeoTIFF and ESRI ASCII grids keep their missing value.
# Expected: a cell that GDAL takes for missing is not counted by `summarize`, or the member fails.
# CONTROL=1 prints each marker as GDAL does.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncdump gdalinfo

# write_tiff FILE STRUCT_CODE SAMPLE_FORMAT CELL MARKER writes an image with the two cells 1 and CELL.
write_tiff() {
  "$python" - "$@" <<'PYTHON'
import struct, sys
path, code, sample_format, cell, marker = sys.argv[1:]
pixels = struct.pack(f"<2{code}", 1, float(cell) if code == "f" else int(cell))
marker = marker.encode() + b"\0"
SHORT, ASCII = 3, 2
tags = [(tag, SHORT, 1, value) for tag, value in [(256, 2), (257, 1), (258, 4 * len(pixels)), (259, 1), (262, 1), (273, 8),
                                                  (277, 1), (278, 1), (279, len(pixels)), (339, int(sample_format))]]
tags.append((42113, ASCII, len(marker), 8 + len(pixels)))
body = pixels + marker + b"\0" * (len(marker) % 2)
directory = struct.pack("<H", len(tags)) + b"".join(struct.pack("<HHII", *tag) for tag in tags) + bytes(4)
open(path, "wb").write(b"II*\0" + struct.pack("<I", 8 + len(body)) + body + directory)
PYTHON
}
# check_grid FILE [KEYS]
check_grid() {
  GDAL_PAM_ENABLED=NO gdalinfo -stats "$1" | grep -q 'Minimum=1.000' || report_setup_error "GDAL does not mask the cell of $1"
  run_array_member "$@"
  has_failure_message 'nodata|missing' && return
  require_success "the run with $1"
  metacomm summarize out --field v --output summary.nc 2> /dev/null || report_setup_error "summarize failed"
  [ "$(read_netcdf_values summary.nc v_count)" = "1 0" ] ||
    add_finding "$1: the means are [$(read_netcdf_values summary.nc v_mean)], expected [1 _]"
}

write_tiff float.tif f 3 -3.4028234663852886e+38 "$(select_variant -3.402823e+38 -3.4028234663852886e+38)"
check_grid float.tif
write_tiff integer.tif h 2 -9999 "$(select_variant -9999.000000 -9999)"
check_grid integer.tif
printf 'ncols 2\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1\nNODATA_value %s\n1 -9999\n' \
  "$(select_variant -9999.000 -9999)" > integer.asc
check_grid integer.asc ,type=int32
report_findings
