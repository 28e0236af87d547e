#!/bin/bash
# A text output has type=long_double,missing=-9999.9,store=site. `summarize --missing-as omit` counts the marker as a value:
# the mean of 3 and a missing value is -4998.45, with status 0. Without store=site it is 3.
# Breaks SU1 and SU10 (the values do not depend on where they are summarized; "omit" leaves missing values out).
# Expected: 3.
# Cause: ParseElement (src/table/output/typed_array.cc) reads the marker as a double, so it differs from the cell, which is
# read as a long double. The master compares both after rounding to double, and FoldArray::ConvertElements before it.
# CONTROL=1 leaves the field at the master.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands ncdump
printf 'x\n-9999.9\n3\n' > table.csv
run_table --workers 1 --output-column "v=-,type=long_double,missing=-9999.9,store=$(select_variant site master)" -- echo '{x}'
require_success "the run"
metacomm summarize out --field v --missing-as omit --output summary.nc 2> stderr || report_setup_error "$(tail -n 1 stderr)"
mean=$(read_netcdf_values summary.nc v_mean)
[ "$mean" = 3 ] || report_failure "the mean is $mean, expected 3"
report_pass "the marker is omitted"
