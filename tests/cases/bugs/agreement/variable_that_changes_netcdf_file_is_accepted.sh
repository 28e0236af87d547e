#!/bin/bash
# One site has another variable, which changes a variable of each NetCDF --output-file tenfold. That is proportional to the input.
# Expected: status 2.
# CONTROL=1 has integer inputs, which cannot show that the model does not amplify rounding, and expects a warning and status 0.
source "$(dirname "$0")/../../lib/netcdf.sh"

write_netcdf_model
is_control || { echo x; seq -f %g.5 60; } > table.csv
echo 'scale=${SCALE:-10}' | tee site.cfg > away_project/site.cfg
echo 'command_prefix = ["env", "SCALE=1"]' >> sites.toml
sed -i '1i live_variables = ["SCALE"]' sites.toml
run_two_site_job --output-file out/flow.nc --discard-stdout -- sh model.sh site.cfg {x}
((exit_status == $(is_control && echo 0 || echo 2))) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
grep -q ':flow\[2\] by' stderr || report_failure "no message names the variable: $(tail -n 1 stderr)"
report_pass "exit status $exit_status"
