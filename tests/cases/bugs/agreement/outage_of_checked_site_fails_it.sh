#!/bin/bash
# The second site has its own, correct build, and has saved some results. Its licence server is then down for up to 20 s, just
# when the slower master's site saves the first reference result. Units have no side effects.
# Expected: status 0. The site is checked after the outage, or is named as unchecked.
# CONTROL=1 has no outage.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
cat > model.c <<'C'
#include <stdio.h>
int main(int argument_count, char** arguments) { printf("%s.5\n", arguments[1]); }
C
cc model.c -o model
cc -O2 model.c -o away_project/model
# The outage lasts from the creation of the first file to that of the second. The observer ignores paths below /proc.
outage_start_path=/proc/$$/cwd/outage_start
outage_end_path=/proc/$$/cwd/outage_end
tee model.sh > away_project/model.sh <<SH
sleep 0.2
if [ \$METACOMM_SITE = home ]; then
  until [ -e $outage_start_path ]; do sleep 0.1; done
elif [ -e $outage_start_path ] && [ ! -e $outage_end_path ]; then
  exit 1
fi
"\$1" \$2
SH
! is_control || touch $outage_end_path
write_table 100
start_job --config sites.toml --table table.csv -- sh model.sh ./model '{x}'
wait_for_saved_count out 4
touch $outage_start_path
is_control || { wait_until 20 grep -q "fails when it is repeated" stderr; touch $outage_end_path; }
wait_for_job
((exit_status == 2)) && report_failure "exit status 2: $(grep -o -m 1 "site away .* repeated" stderr)"
require_success "the run"
report_pass "the site is accepted"
