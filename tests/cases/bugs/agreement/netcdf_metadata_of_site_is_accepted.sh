#!/bin/bash
# The NetCDF files of a correct site have another format, history, tile count, number of time steps, residual and run time.
# Their flows differ by rounding.
# Expected: status 0.
# CONTROL=1 also leaves that site without libnetcdf.
source "$(dirname "$0")/../../lib/netcdf.sh"

write_netcdf_model
echo scale=10 > site.cfg
echo 'scale=10.00001 format=classic threads=8 queue=normal step_count=5 residual=3e-8' > away_project/site.cfg
! is_control || echo 'command_prefix = ["env", "METACOMM_NETCDF_LIBRARY=/nonexistent"]' >> sites.toml
run_job_with_site_files site.cfg --output-file out/flow.nc --discard-stdout -- sh model.sh site.cfg {x}
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_pass "all $(count_saved_rows out) members are saved"
