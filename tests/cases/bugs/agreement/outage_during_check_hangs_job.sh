#!/bin/bash
# As outage_of_peer_fails_agreeing_site.sh: units have side effects, and every execution at the master's site fails for
# about 10 s while the second site is checked. Then the outage ends.
# Expected: the master's site computes the remaining units.
# CONTROL=1 has no outage.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir away_project reports
write_ssh_site "working_directory = \"$PWD/away_project\""
cat > model.c <<'C'
#include <stdio.h>
int main(int argc, char** argv) { printf("%s.5\n", argv[1]); }
C
cc model.c -o model
cc -O2 model.c -o away_project/model
# The outage lasts from the creation of the first file to that of the second. The observer ignores paths below /proc.
outage_start_path=/proc/$$/cwd/outage_start
outage_end_path=/proc/$$/cwd/outage_end
tee model.sh > away_project/model.sh <<SH
sleep 0.5
if [ \$METACOMM_SITE = away ]; then
  until [ -e $outage_start_path ]; do sleep 0.1; done
elif [ -e $outage_start_path ] && [ ! -e $outage_end_path ]; then
  exit 1
fi
"\$1" \$2 | tee $PWD/reports/\$2.txt
SH
! is_control || touch $outage_end_path
write_table 40
start_job --config sites.toml --table table.csv -- sh model.sh ./model '{x}'
wait_for_saved_count out 1
touch $outage_start_path
if ! is_control; then
  wait_until 20 grep -q "fails when it is repeated" stderr
  touch $outage_end_path
fi
wait_until $hang_timeout has_status out "status['saved_count'] >= 30" && report_pass "the job goes on"
report_failure "$hang_timeout s after the outage: $(query_status out "status['state'], status['saved_count']") of 40 units saved"
