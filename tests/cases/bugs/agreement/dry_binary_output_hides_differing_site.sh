#!/bin/bash
# The only result is a binary --output-file. The first 20 rows are dry, so both builds write the same bytes. The second site's build
# writes ten times the peak. It agrees on a dry unit and is never compared again. The run has status 0 and no warning.
# Promise: R14, R15; a differing build is accepted only on an informative unit.
# Expected: the files of the master's build, or a refusal, as with a wet first row.
# Cause: MeasureCoverage (src/ensemble/context/value_sample.cc) lists a binary field as neither dry nor informative, and
# ContextCheck::RecordOutcome takes an agreement without dry fields for informative.
# CONTROL=1 makes all rows wet.
# Expected failure: open
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  FILE* file = fopen("peak.bin", "w");
  return fwrite(&(double){FACTOR * atof(argv[1])}, sizeof(double), 1, file) != 1 || fclose(file) != 0;
}
C
write_two_site_model '"$1" "$2"'
is_control || { echo x; for row in $(seq 60); do echo $((row > 20 ? row : 0)); done; } > table.csv
cc -DFACTOR=1 model.c -o model && cc -DFACTOR=10 model.c -o away_project/model || report_setup_error "model.c does not compile"
run_two_site_job --output-file peak.bin --discard-stdout -- sh model.sh ./model '{x}'
((exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
metacomm extract out --output files > /dev/null 2>&1 || report_setup_error "metacomm extract failed"
wrong_count=$(for x in $(seq 21 60); do ./model "$x"; cmp -s peak.bin "files/$((x - 1))/peak.bin" || echo "$x"; done | wc -l)
((wrong_count == 0)) && report_pass "all 60 files are correct"
report_failure "exit status $exit_status; $wrong_count of 60 files have ten times the peak: $(tail -n 1 stderr)"
