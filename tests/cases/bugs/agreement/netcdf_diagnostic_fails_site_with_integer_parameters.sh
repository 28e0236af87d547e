#!/bin/bash
# As agreement/netcdf_diagnostic_fails_correct_site, but the table has only whole numbers, such as member numbers or seeds.
# No input can be scaled, so has_any_effect is false, and the diagnostic load_imbalance fails a site whose runoff is identical.
# Expected: status 0, as before NetCDF files were decoded.
# CONTROL=1 gives both sites the same thread count.
source "$(dirname "$0")/../../lib/runoff.sh"

write_runoff_model flow.nc 1
is_control || echo 'scale=10 thread_count=2' > away_project/site.cfg
run_runoff_job --output-file flow.nc
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr | cut -c 1-160)"
report_pass "all $(count_saved_rows out) members are saved"
