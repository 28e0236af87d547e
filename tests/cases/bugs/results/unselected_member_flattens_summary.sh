#!/bin/bash
# Promise: an array keeps the dimensions and coordinates of the member's file, and summarize takes selections
# (docs/results.md).
# Trigger: one member that --where leaves out has a grid of another size, such as the 1 x 1 grid of a dry event. All
# selected grids are 2 x 3, but the summary is a vector along depth_index, without x and y.
# Cause: the dimensions come from all saved units instead of the selected ones.
source "$(dirname "$0")/../../lib/common.sh"
command -v ncdump > /dev/null || report_setup_error "ncdump is not in PATH"
header='xllcorner 100\nyllcorner 200\ncellsize 10'
printf "ncols 3\nnrows 2\n$header\n1 2 3\n4 5 6\n" > 1.asc
printf "ncols 1\nnrows 1\n$header\n0\n" > 0.asc
[ -z "${CONTROL:-}" ] || cp 1.asc 0.asc
printf 'is_wet\n0\n1\n1\n' > table.csv
run_job $hang_timeout --workers 1 --table table.csv --discard-stdout --input '{is_wet}.asc:source.asc' \
  --output-array depth=depth.asc -- cp source.asc depth.asc
[ $exit_status = 0 ] || report_setup_error "the run has status $exit_status: $(tail -n 1 stderr)"
metacomm summarize out --field depth --where is_wet=1 --output summary.nc 2> stderr ||
  report_failure "summarize has failed: $(cat stderr)"
declaration=$(ncdump -h summary.nc | grep -o 'depth_mean(.*)')
[ "$declaration" = "depth_mean(y, x)" ] || report_failure "the summary has $declaration instead of depth_mean(y, x)"
report_pass "the summary has $declaration"
