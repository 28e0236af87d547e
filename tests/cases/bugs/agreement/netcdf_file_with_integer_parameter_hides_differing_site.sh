#!/bin/bash
# The only result is a NetCDF --output-file, and the table has only a member number. The second site's build writes ten times the
# flow. The check sees the 900%, says that it may be rounding, and the run has status 0. A file of raw bytes would be refused.
# Promise: R14; other bytes are only a warning beside a numeric field that agrees.
# Expected: the flows of the master's build, or a refusal.
# Cause: Reproduction::AssessDifferences (src/ensemble/context/reproduction.cc) fails a decoded field only if it follows scaled
# inputs smoothly, and End returns before has_only_binary_fields once a difference is unexplained.
# CONTROL=1 writes the parameter as a real number.
# Expected failure: open
source "$(dirname "$0")/../../lib/barrier.sh"
command -v ncgen > /dev/null || report_setup_error "ncgen is missing"

cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  return printf("netcdf flow { variables: double flow; data: flow = %.12g; }", FACTOR * 1.01 * atof(argv[1])) < 0;
}
C
write_two_site_model '"$1" "$2" | ncgen -o flow.nc'
! is_control || sed -i '2,$s/$/.0/' table.csv
cc -DFACTOR=1 model.c -o model && cc -DFACTOR=10 model.c -o away_project/model || report_setup_error "model.c does not compile"
run_two_site_job --output-file flow.nc --discard-stdout -- sh model.sh ./model '{x}'
((exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
metacomm extract out --output files > /dev/null 2>&1 || report_setup_error "metacomm extract failed"
wrong_count=$(for x in $(seq 60); do ./model "$x" | ncgen -o flow.nc; cmp -s flow.nc "files/$((x - 1))/flow.nc" || echo "$x"; done | wc -l)
((wrong_count == 0)) && report_pass "all 60 files are correct"
report_failure "exit status $exit_status; $wrong_count of 60 files have ten times the flow: $(tail -n 1 stderr)"
