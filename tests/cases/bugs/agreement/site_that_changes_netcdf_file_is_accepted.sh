#!/bin/bash
# One site has an outdated data file, which changes a variable of each NetCDF --output-file tenfold.
# Expected: status 2. With that file in site_files and a floating-point parameter, the message names the variable.
# CONTROL=1 gives both sites the same data.
source "$(dirname "$0")/../../lib/netcdf.sh"

write_netcdf_model
echo scale=10 > site.cfg
echo scale=$(is_control && echo 10 || echo 1) > away_project/site.cfg
sed -i '2,$s/$/.37/' table.csv
run_job_with_site_files site.cfg --output-file out/flow.nc --discard-stdout -- sh model.sh site.cfg {x}
((exit_status == $(is_control && echo 0 || echo 2))) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
is_control || grep -q ':flow\[2\] by' stderr || report_failure "no message names the variable: $(tail -n 1 stderr)"
report_pass "exit status $exit_status"
