#!/bin/bash
# One site has its own build and an outdated data file, which changes the number in each binary --output-file tenfold.
# Expected: every saved file has the value of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > write_peak.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) { return fwrite(&(double){atof(argv[1])}, sizeof(double), 1, stdout) != 1; }
C
cc write_peak.c -o write_peak || report_setup_error "write_peak.c does not compile"
write_two_site_model '"$3" $(($(cat "$1") * $2)) > peak.bin'
cc -O2 write_peak.c -o away_project/write_peak
echo 10 > scale.txt
echo $(is_control && echo 10 || echo 1) > away_project/scale.txt
run_two_site_job --output-file peak.bin --discard-stdout -- sh model.sh scale.txt {x} ./write_peak
((exit_status == 0)) || report_pass "refused with exit status $exit_status: $(tail -n 1 stderr)"
metacomm extract out --output files > /dev/null 2>&1 || report_setup_error "metacomm extract failed"
wrong_count=$(for x in $(seq 60); do ./write_peak $((10 * x)) | cmp -s - files/$((x - 1))/peak.bin || echo $x; done | wc -l)
((wrong_count == 0)) && report_pass "all 60 files are correct"
report_failure "exit status 0; $wrong_count of 60 files come from the other site's scale.txt"
