#!/bin/bash
# Promise: `summarize` computes flood probabilities (docs/results.md).
# Trigger: a dry cell has the grid's missing value, as SFINCS and TUFLOW write it. One of four members floods it.
# Expected: its probability of a depth above 0.1 is 0.25, or `summarize` refuses and names the missing values.
# Cause: the share is divided by the cell's count of values, so a cell that floods once has probability 1.
# CONTROL=1 writes 0 in dry cells.
source "$(dirname "$0")/../../lib/real_files.sh"
require_commands ncdump

dry=$(select_variant -9999 0)
printf 'terrace,channel\n%s,1\n%s,1.5\n%s,2\n0.5,4\n' "$dry" "$dry" "$dry" > table.csv
write_grid_model
run_table --workers 1 --output-array depth=depth.asc -- ./model.sh {terrace} {channel}
require_success "the run"
if run_summary --field depth --exceedance 0.1; then
  check_values "one of four members floods the first cell" summary.nc depth_exceedance "0.25 1"
else
  grep -qiE 'missing|dry' summary.log || add_finding "summarize failed: $(tail -n 1 summary.log)"
fi
report_findings
