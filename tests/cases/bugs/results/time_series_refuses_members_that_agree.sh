#!/bin/bash
# Two members save 2 time steps at 3 gauges, and a third at 2 gauges. The user selects the first two with --units.
# Expected: v(realization, time, 3 gauges), as without the third member.
# CONTROL=1 gives the third member 3 gauges.
source "$(dirname "$0")/../../lib/formats.sh"

require_commands ncgen ncdump
for gauge_count in 2 3; do
  echo "netcdf m { dimensions: t = 2; gauge = $gauge_count; variables: float q(t, gauge);
    data: q = $(seq -s , $((2 * gauge_count))); }" | ncgen -o "$gauge_count.nc" || report_setup_error "ncgen has failed"
done
printf '%s\n' x 3 3 "$(select_variant 2 3)" > table.csv
run_table --workers 1 --discard-stdout --output-array v=result.nc -- cp "$PWD/{x}.nc" result.nc
require_success "the run"
metacomm export out --units 0-1 --time-series v --time-start 2020-10-01 --time-step 1d --output export.nc 2> stderr ||
  report_failure "$(tail -n 1 stderr)"
ncdump -h export.nc | grep -q 'v(realization, time, gauge)' || report_failure "v lacks its dimensions"
report_pass "v has a time axis"
