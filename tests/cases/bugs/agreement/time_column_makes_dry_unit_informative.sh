#!/bin/bash
# A model writes a hydrograph with two columns, time and flow. The first 20 rows are dry, so all flows are 0. The second site's build
# gives ten times the flow. It is accepted on a dry unit, since the times are not 0. The run has status 0 and no warning.
# Promise: R14, R15; a context whose results vary must have agreed on a unit that is neither dry nor constant.
# Expected: the flows of the master's build, or a refusal.
# Cause: MeasureCoverage (src/ensemble/context/value_sample.cc) takes any field with a nonzero element for informative, also if all
# units have that element: a time column, a base flow, or a water level that equals the bed.
# CONTROL=1 leaves the time column out.
# Expected failure: open
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model '"$2" "$1" > flow.txt'
{ echo rain; for row in $(seq 60); do echo $((row > 20 ? row : 0)).0; done; } > table.csv
cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  for (int hour = 1; hour <= 3; ++hour) printf("%d %f\n", HAS_TIME * hour, FACTOR * atof(argv[1]));
}
C
has_time=$(is_control && echo 0 || echo 1)
cc -DHAS_TIME="$has_time" -DFACTOR=1 model.c -o model && cc -DHAS_TIME="$has_time" -DFACTOR=10 model.c -o away_project/model ||
  report_setup_error "model.c does not compile"
run_two_site_job --output-file flow.txt --discard-stdout -- sh model.sh '{rain}' ./model
((exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
metacomm extract out --output files > /dev/null 2>&1 || report_setup_error "metacomm extract failed"
wrong_count=$(for row in $(seq 21 60); do ./model "$row" | cmp -s - "files/$((row - 1))/flow.txt" || echo "$row"; done | wc -l)
((wrong_count == 0)) && report_pass "all 60 files are correct"
report_failure "exit status $exit_status; $wrong_count of 60 files have ten times the flow: $(tail -n 1 stderr)"
