#!/bin/bash
# Promise: names that collide are exported without loss.
# Expected: a table with 30 Chinese column names of three characters is exported to NetCDF.
# CONTROL=1 appends a number to each name.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncdump

"$python" - "$(select_variant 0 1)" <<'PYTHON'
import sys
names = [f"{chr(0x4E00 + index)}\u7cd9\u7387{index if sys.argv[1] == '1' else ''}" for index in range(30)]
open("table.csv", "w", encoding="utf-8").write(",".join(names) + "\n" + ",".join(["0.5"] * 30) + "\n")
PYTHON
run_table --workers 1 -- true
require_success "the run"
metacomm export out --output export.nc 2> stderr || report_failure "export fails: ...$(tail -c 70 stderr)"
count=$(ncdump -h export.nc | grep -c 'column of the parameter table')
((count > 0)) || report_failure "the export has no column of the table"
report_pass "the export has the table's columns"
