#!/bin/bash
# A uint16 output without a missing value has the saturated count 65535, and no member fails. In the NetCDF export, ncdump
# and netCDF4 for Python read that cell as missing, because it is NetCDF's default fill value. So is -32767 of an int16.
# If any member has failed, the export widens the type, and the value is right.
# Breaks E1 (exact values) and E2 ("in a wider integer type if the fill value is data").
# Expected: ncdump prints 65535.
# Cause: NeedsWiderType (src/export/netcdf/netcdf_export.cc) requires padding or a unit without a result.
# CONTROL=1 adds a member that fails.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands ncdump
printf '\xff\xff\x01\x01' > source1.bin
printf 'x\n1\n%s' "$(select_variant '' 2)" > table.csv
run_table --workers 1 --output-array v=count.bin,format=raw,type=uint16,shape=2 -- cp "$PWD/source{x}.bin" count.bin
[ "$(count_saved_rows out)" = 1 ] || report_setup_error "the first member is not saved: $(tail -n 1 stderr)"
metacomm export out --output results.nc 2> stderr || report_setup_error "$(tail -n 1 stderr)"
values=$(read_netcdf_values results.nc v)
[[ $values == "65535 257"* ]] || report_failure "ncdump reads '$values', expected 65535 257"
report_pass "ncdump reads $values"
