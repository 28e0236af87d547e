#!/bin/bash
# Units load a library with dlopen, and return a grid of 2 MB. Their site is cut off during its first units. A worker
# keeps all results in its own buffer until the master admits the library, so it stops after two units.
# Expected: the site computes on, since its gateways have room for the results.
# CONTROL=1 loads the library before the first unit.
source "$(dirname "$0")/../../lib/library_cut.sh"

start_cut_off_job 250000
wait_until $hang_timeout has_site_units 16 && report_pass "s1 has computed 16 units during the cut"
report_failure "s1 has computed $(count_site_units) units of 0.3 s during a cut of $hang_timeout s"
