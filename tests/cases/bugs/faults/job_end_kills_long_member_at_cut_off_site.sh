#!/bin/bash
# Each member writes its file to a directory that all sites share. A site is cut off, and another site saves its members.
# The cut-off site is still computing one of them, which takes 14 s there, and has its file open when the job ends.
# The attempt is killed as hung although it uses the processor, so the file of a saved member stays empty.
# Expected: every saved member has a complete file, since the attempt neither hangs nor is lost.
# CONTROL=1 computes for 2 s, so that the attempt is not late.
source "$(dirname "$0")/../../lib/common.sh"

mkdir peaks
write_three_sites 1 1 0
sed -i '1i reissue_timeout = "3s"' sites.toml
{ echo x; seq 30; } > table.csv
duration=14
[ -z "${CONTROL:-}" ] || duration=2
# The observer ignores paths below /proc.
marker=/proc/$$/cwd/marker
cat > model.sh <<SCRIPT
compute() { head -c 4000000 /dev/zero | cksum > /dev/null; sleep 0.02; }
if [ \$METACOMM_SITE = s1 ] && [ -e $marker.slow ]; then
  touch $marker.started
  until [ -e $marker.\$1 ]; do compute; done
  exec 3> $PWD/peaks/\$1.txt
  touch $marker.opened
  SECONDS=0
  while ((SECONDS < $duration)); do compute; done
else
  exec 3> $PWD/peaks/\$1.txt
  [ -e $marker.cut ] || sleep 0.5
fi
echo \$1 >&3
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
[ -e marker.opened ] || report_setup_error "site s1 has opened no file after the cut"
empty_count=$(find peaks -empty | wc -l)
((empty_count == 0)) && report_pass "all $(count_saved_rows out) saved members have complete files"
report_failure "exit status 0; $empty_count of $(count_saved_rows out) saved members have an empty file"
