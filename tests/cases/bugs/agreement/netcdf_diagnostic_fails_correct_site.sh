#!/bin/bash
# Each site has its own site.cfg with a thread count. The runoff is identical, but the NetCDF file also has the diagnostic
# load_imbalance, which depends on the thread count and on no parameter. The site differs only in data, so the diagnostic fails it.
# Only result_tolerance, which applies to the real results too, lets the job continue.
# Expected: status 0, as before NetCDF files were decoded.
# CONTROL=1 gives both sites the same thread count.
source "$(dirname "$0")/../../lib/runoff.sh"

write_runoff_model flow.nc 1
use_float_parameters
is_control || echo 'scale=10 thread_count=2' > away_project/site.cfg
run_runoff_job --output-file flow.nc --discard-stdout
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr | cut -c 1-160)"
report_pass "all $(count_saved_rows out) members are saved"
