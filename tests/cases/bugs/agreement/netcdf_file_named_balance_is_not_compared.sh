#!/bin/bash
# One site has an outdated data file, which changes the variable runoff of water_balance.nc tenfold. The file's name is part of each
# field's path, so every variable has a residual's name, and only warns, although it follows the floating-point parameter smoothly.
# Expected: status 2.
# CONTROL=1 names the file flow.nc.
source "$(dirname "$0")/../../lib/runoff.sh"

file_name=$(is_control && echo flow.nc || echo water_balance.nc)
write_runoff_model "$file_name" 1
use_float_parameters
echo 'scale=1 thread_count=1' > away_project/site.cfg
run_runoff_job --output-file "$file_name" --discard-stdout
report_differing_site
