#!/bin/bash
# One site has an outdated data file, which changes the NetCDF variable runoff, about 1e-5 kg m-2 s-1, tenfold. The variable follows
# the floating-point parameter smoothly, but a decoded field always lacks sensitivity, so beside the latitudes it passes for a residual.
# Expected: status 2.
# CONTROL=1 has runoff in mm per day.
source "$(dirname "$0")/../../lib/runoff.sh"

write_runoff_model flow.nc "$(is_control && echo 0.0864 || echo 1e-6)"
use_float_parameters
echo 'scale=1 thread_count=1' > away_project/site.cfg
run_runoff_job --output-file flow.nc --discard-stdout
report_differing_site
