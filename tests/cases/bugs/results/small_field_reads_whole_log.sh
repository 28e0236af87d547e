#!/bin/bash
# Promise: "Only what you index is read" (docs/python.md). The same reader serves `export --fields`.
# Trigger: each result has one number beside a grid of 8 MB. Exporting that number must not read the grids.
# With CONTROL=1, the grid is not saved.
source "$(dirname "$0")/../../lib/common.sh"
(echo x; seq 10) > table.csv
grid_options=(--output-array depth=depth.bin,type=float,shape=1000x2000)
[ -z "${CONTROL:-}" ] || grid_options=()
run_job $hang_timeout --workers 2 --table table.csv --discard-stdout --output-column peak=-,shape=scalar "${grid_options[@]}" -- \
  sh -c 'head -c 8000000 /dev/urandom > depth.bin; echo {x}'
[ $exit_status = 0 ] || report_setup_error "the run has status $exit_status: $(tail -n 1 stderr)"
read_bytes=$(sh -c 'metacomm export out --fields peak > peaks.csv 2>&1; sed -n "s/^rchar: //p" /proc/$$/io')
((read_bytes < 20000000)) || report_failure "exporting 10 numbers has read $read_bytes bytes"
report_pass "exporting 10 numbers has read $read_bytes bytes"
