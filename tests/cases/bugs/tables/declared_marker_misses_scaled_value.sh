#!/bin/bash
# A packed grid has the scale 0.1, and marks dry cells with -9999 without declaring that. The manual says that `missing` is
# the marker "after any scale and offset", so the output has missing=-999.9. The product is -999.9000000000001, which does
# not equal it. The dry cell is saved as data, and the mean depth is -499.2, with status 0 and no message.
# Breaks I14 and I18 (a declared missing value is kept), and so SU9.
# Expected: the mean of the wet member, 1.5.
# Cause: ReadOutputArray (src/table/output/array_reader.cc) compares the marker's bytes with the rounded products of UnpackValues.
# CONTROL=1 has the scale 0.5, whose products are exact.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands ncgen ncdump
values=("$(select_variant 15 3)" -9999)
for member in 0 1; do
  ncgen -o source$member.nc <<CDL || report_setup_error "ncgen has failed"
netcdf source {
dimensions: cell = 1;
variables: short depth(cell); depth:scale_factor = $(select_variant 0.1 0.5);
data: depth = ${values[member]};
}
CDL
done
printf 'x\n0\n1\n' > table.csv
run_table --workers 1 --output-array "depth=depth.nc,missing=$(select_variant -999.9 -4999.5)" -- cp "$PWD/source{x}.nc" depth.nc
has_failure_message missing= && report_pass "a member fails for the declaration"
require_success "the run"
metacomm summarize out --field depth --missing-as omit --output summary.nc 2> stderr || report_setup_error "$(tail -n 1 stderr)"
mean=$(read_netcdf_values summary.nc depth_mean)
[ "$mean" = 1.5 ] || report_failure "the mean depth is $mean, expected 1.5"
report_pass "the dry cell is missing"
