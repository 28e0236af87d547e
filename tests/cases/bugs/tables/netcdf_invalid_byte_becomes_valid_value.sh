#!/bin/bash
# A model writes classes 1 to 255 as a NetCDF ubyte with valid_min = 1. One member has an invalid 0, another has 255.
# Expected: export and summarize work, and only the 0 is missing, as in 0.3.0.
# CONTROL=1 has 254 in place of 255.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands ncgen ncdump
class=$(select_variant 255 254)
for value in 0 "$class"; do
  echo "netcdf m { dimensions: x = 3; variables: ubyte q(x); q:valid_min = 1UB; q:_NoFill = \"true\"; data: q = $value, 5, 7; }" |
    ncgen -k nc4 -o "$value.nc" || report_setup_error "ncgen has failed"
done
printf '%s\n' x 0 "$class" > table.csv
run_table --workers 1 --discard-stdout --output-array v=result.nc -- cp "$PWD/{x}.nc" result.nc
require_success "the run"
metacomm summarize out --field v --output summary.nc 2>&1 | grep -qF 'v[0] is missing in some members' ||
  add_finding "summarize does not name the missing element"
metacomm summarize out --field v --missing-as omit --output summary.nc 2> stderr || add_finding "summarize: $(tail -n 1 stderr)"
if metacomm export out --output export.nc 2> stderr; then
  values=$(read_netcdf_values export.nc v)
  [ "$values" = "_ 5 7 $class 5 7" ] || add_finding "the export has $values"
else
  add_finding "export: $(tail -n 1 stderr)"
fi
report_findings
