#!/bin/bash
# Promise: where the input has one clear meaning, only the right value passes (tests/cases/tables.sh).
# Trigger: GDAL's SPARSE_OK omits the blocks of a depth map that are all 0, and the map has no nodata value.
# Expected: those cells are 0, as in GDAL. docs/internals/tables.md lists the refusal, but the message says that the
# file is "incomplete, damaged or unsupported", and only a member with a wholly dry block fails.
# Cause: an omitted block is filled only from a nodata value.
# CONTROL=1 writes all blocks.
source "$(dirname "$0")/../../lib/real_files.sh"
require_commands gdal_translate

printf 'ncols 2\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 10\n0.0 0.0\n0.5 1.25\n' > grid.asc
gdal_translate -q -co BLOCKYSIZE=1 -co COMPRESS=DEFLATE -co "SPARSE_OK=$(select_variant YES NO)" grid.asc grid.tif ||
  report_setup_error "gdal_translate failed"
run_array_member grid.tif
check_outcome "a map with a dry block" v "0 0 0.5 1.25"
report_findings
