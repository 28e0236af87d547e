#!/bin/bash
# One site has an outdated data file, so its hydrograph.txt has 15 of 30 days. Members also save a NetCDF file, which is equal at both
# sites. Its decoded variables now count as numeric outputs, so the hydrograph passes for a listing that cannot be aligned, and only warns.
# Expected: status 2, as before NetCDF files were decoded.
# CONTROL=1 does not save the NetCDF file.
source "$(dirname "$0")/../../lib/runoff.sh"

write_runoff_model flow.nc 1
use_float_parameters
echo 'awk -v x=$2 -v count=$day_count "BEGIN { for (day = 1; day <= count; ++day) print day, day * x }" > hydrograph.txt' |
  tee -a model.sh >> away_project/model.sh
echo day_count=30 >> site.cfg
echo day_count=15 >> away_project/site.cfg
options=(--output-file hydrograph.txt --discard-stdout)
is_control || options+=(--output-file flow.nc)
run_runoff_job "${options[@]}"
report_differing_site
