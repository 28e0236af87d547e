#!/bin/bash
# A model's NetCDF variable has a descriptive attribute such as valid_range = "[0, 100]". All values are in that range.
# Expected: the values, as 0.3.0, netCDF4 and xarray give them.
# CONTROL=1 has the same text in the attribute `comment`.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands ncgen
for attribute in 'valid_range="[0, 100]"' 'valid_range="0 to 100"' 'valid_max="none"'; do
  echo "netcdf m { dimensions: x = 3; variables: float q(x); q:$(select_variant "$attribute" "comment=${attribute#*=}");
    data: q = 1, 5, 7; }" | ncgen -o model.nc || report_setup_error "ncgen has failed"
  run_array_member model.nc
  check_outcome "$attribute" v "1 5 7"
done
report_findings
