#!/bin/bash
# One site has an outdated data file, which changes the printed runoff, about 1e-5 kg m-2 s-1, tenfold. Members also save a NetCDF
# file. Its latitudes now count as the result's largest number, so the printed result passes for a residual, and only warns.
# Expected: status 2, as before NetCDF files were decoded.
# CONTROL=1 does not save the NetCDF file.
source "$(dirname "$0")/../../lib/runoff.sh"

write_runoff_model flow.nc 1e-6
echo 'scale=1 thread_count=1' > away_project/site.cfg
if is_control; then run_runoff_job; else run_runoff_job --output-file flow.nc; fi
report_differing_site
