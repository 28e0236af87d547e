#!/bin/bash
# Two members of a table run simulate storms of different years. Each writes a NetCDF file whose time has the units
# "hours since" its own start, as Raven does. A script reads the time coordinate with metacomm.open.
# Expected: the reader gives no single `units` for members that differ, or warns, or gives each member's times.
# CONTROL=1 gives both members the same year.
source "$(dirname "$0")/../../lib/python.sh"

command -v ncgen > /dev/null || report_setup_error "ncgen is missing"
cat > storm.cdl.tpl <<'CDL'
netcdf storm {
dimensions: time = 3 ;
variables:
  double time(time) ; time:units = "hours since {year}-05-01" ;
  double flow(time) ;
data: time = 0, 1, 2 ; flow = 1, 5, 2 ;
}
CDL
printf 'year\n2010\n%s\n' "$([ "${CONTROL:-}" = 1 ] && echo 2010 || echo 2020)" > table.csv
run_job $hang_timeout --workers 1 --table table.csv --template storm.cdl.tpl --output-array flow=storm.nc,variable=flow -- \
  ncgen -o storm.nc storm.cdl
require_success "the run"
cat > script.py <<'PYTHON'
import warnings

import metacomm

with warnings.catch_warnings(record=True) as caught_warnings:
    warnings.simplefilter("always")
    results = metacomm.open("out")
    try:
        time = results["flow"].coordinates["time"]
        units, values = time.units, time[:]
    except metacomm.Error:
        units = None
is_unreported = isinstance(units, str) and "since" in units and not caught_warnings and values.dtype.kind == "f"
print(sum(is_unreported and str(year) not in units and values[unit_id, 0] == 0
          for unit_id, year in enumerate(results.table["year"])))
PYTHON
run_script
report_script_outcome 0 "the number of members whose times have another member's units"
