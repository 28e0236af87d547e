#!/bin/bash
# Promise: `summarize` computes flood probabilities (docs/results.md).
# Trigger: the table is a set of events with unequal probabilities, as stratified and importance sampling give.
# Expected: an option whose name starts with --weight takes the column, and gives the weighted mean and exceedance.
# Cause: `summarize` has no weights, so the rare event counts as one of four.
# CONTROL=1 has equal weights.
source "$(dirname "$0")/../../lib/real_files.sh"
require_commands ncdump

printf 'depth,weight\n' > table.csv
printf '%s\n' $(select_variant "0,0.7 0.5,0.2 1,0.09 3,0.01" "0,0.25 0.5,0.25 1,0.25 3,0.25") >> table.csv
write_grid_model
run_table --workers 1 --output-array peak=depth.asc -- ./model.sh {depth}
require_success "the run"
weight_option=$(metacomm summarize --help | grep -oE -- '--weight[a-z-]*' | head -n 1)
run_summary --field peak --exceedance 0.25,2 ${weight_option:+"$weight_option" weight} || report_setup_error "summarize failed"
check_values "${weight_option:-no option for weights}" summary.nc peak_exceedance "$(select_variant "0.3 0.01" "0.75 0.25")"
check_values "${weight_option:-no option for weights}" summary.nc peak_mean "$(select_variant 0.22 1.125)"
report_findings
