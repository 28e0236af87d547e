#!/bin/bash
# Each member opens its file in a directory that all sites share with O_APPEND, truncates it to its header line, computes, and
# writes it. A site is cut off, and another site saves its members. The cut-off site then begins one of them, which takes
# 14 s there. The observer now sees only ftruncate to length 0, so the job's end kills the attempt, and the file lacks its row.
# Expected: every saved member has its complete file, since the attempt neither hangs nor is lost.
# CONTROL=1 truncates to length 0 instead.
source "$(dirname "$0")/../../lib/common.sh"

mkdir peaks
write_three_sites 1 1 0
sed -i '1i reissue_timeout = "3s"' sites.toml
{ echo x; seq 30; } > table.csv
length=5
[ -z "${CONTROL:-}" ] || length=0
cat > clear.c <<C
#include <stdio.h>
#include <unistd.h>
int main(int count, char** arguments) { return ftruncate(fileno(fopen(arguments[1], "a")), $length); }
C
cc clear.c -o clear || report_setup_error "clear.c does not compile"
clear_command=$PWD/clear
# The observer ignores paths below /proc.
marker=/proc/$$/cwd/marker
cat > model.sh <<SCRIPT
compute() { head -c 4000000 /dev/zero | cksum > /dev/null; sleep 0.02; }
if [ \$METACOMM_SITE = s1 ] && [ -e $marker.slow ]; then
  touch $marker.started
  until [ -e $marker.\$1 ]; do compute; done
  $clear_command $PWD/peaks/\$1.txt
  touch $marker.cleared
  SECONDS=0
  while ((SECONDS < 14)); do compute; done
else
  $clear_command $PWD/peaks/\$1.txt
  [ -e $marker.cut ] || sleep 0.5
fi
printf 'peak\\n%s\\n' \$1 > $PWD/peaks/\$1.txt
touch $marker.\$1
SCRIPT
timeout -k 5 100 metacomm run --quiet --output out --config sites.toml --table table.csv -- bash model.sh '{x}' 2> stderr &
run_pid=$!
wait_until 30 has_status out "status['sites'][1]['saved_count'] > 1" || report_setup_error "site s1 has saved no results"
touch marker.slow
wait_until 20 test -e marker.started || report_setup_error "site s1 runs no member"
metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
touch marker.cut
wait "$run_pid" || report_setup_error "exit status $?: $(tail -n 1 stderr)"
[ -e marker.cleared ] || report_setup_error "site s1 has cleared no file after the cut"
file_count=$(find peaks -type f -size +5c | wc -l)
((file_count == 30)) && report_pass "all 30 saved members have complete files"
report_failure "exit status 0; $(count_saved_rows out) members are saved, but $file_count have a complete file"
