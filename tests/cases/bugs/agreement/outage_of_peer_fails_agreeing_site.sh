#!/bin/bash
# Each member writes its own report, so units have side effects. The second site has its own, correct build. When it
# delivers its first result, the licence server of the master's site is down for up to 20 s, so every execution fails
# there.
# Expected: status 0. No execution has failed at the second site.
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
wait_until 20 grep -q "fails when it is repeated" stderr &&
  wait_until 5 has_status out "status['sites'][1]['worker_count'] == 0 and status['state'] == 'running'" &&
  report_failure "the second site is expelled: $(grep -o -m 1 "site away .* repeated" stderr)"
is_control || touch $outage_end_path
wait_for_job
((exit_status == 2)) && report_failure "exit status 2: $(grep -o -m 1 "site away .* repeated" stderr)"
require_success "the run"
report_pass "the site is accepted"
