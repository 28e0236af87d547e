#!/bin/bash
# Two members save 1 + 2^-60 and -1 as long double. The summary rounds each to a double first, so their sum is 0, with status 0.
# Promise: the brief's "silent truncation corrupts the results", for extended floats.
# Expected: the sum 2^-60, which a double has exactly, or a refusal.
# Cause: ReadRows (src/summary/field_summary.cc) and the folds of stored fields take only floats and doubles.
# CONTROL=1 saves 2^-60 and 0.
# Expected failure: open
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncdump

printf '%s\n' x "$(select_variant 1.00000000000000000086736173799 8.6736173799e-19)" "$(select_variant -1 0)" > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column v=-,shape=scalar,type=long_double -- echo '{x}'
require_success "the run"
metacomm summarize out --fields v --statistics sum --output sum.nc 2> stderr || {
  grep -q double stderr && report_pass "refused: $(tail -n 1 stderr)"
  report_setup_error "$(tail -n 1 stderr)"
}
sum=$(read_netcdf_values sum.nc v_sum)
[[ $sum == 8.67*e-19 ]] || report_failure "the sum is $sum, not 8.67e-19"
report_pass "the sum is $sum"
