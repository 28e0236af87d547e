#!/bin/bash
# Each member opens its file in a directory that all sites share with O_APPEND, removes it, computes, and writes it. A site
# is cut off, and another site saves its members. The cut-off site then begins one of them, which computes for long after
# the last result is saved. Its removed file counts as a temporary one, so the job's end kills the attempt.
# Expected: every saved member has its file, since the attempt neither hangs nor is lost.
# CONTROL=1 removes the file without opening it, and computes for 30 s.
# Expected failure: open
source "$(dirname "$0")/../../lib/common.sh"

mkdir peaks
write_three_sites 1 1 0
sed -i '1i reissue_timeout = "3s"' sites.toml
{ echo x; seq 30; } > table.csv
append_command="echo started >> $PWD/peaks/\$1.txt"
compute_seconds=150
[ "${CONTROL:-0}" = 0 ] || append_command=: compute_seconds=30
# The observer ignores paths below /proc.
marker=/proc/$$/cwd/marker
cat > model.sh <<SCRIPT
compute() { head -c 4000000 /dev/zero | cksum > /dev/null; sleep 0.02; }
is_late=false
if [ \$METACOMM_SITE = s1 ] && [ -e $marker.slow ]; then
  is_late=true
  touch $marker.started
  until [ -e $marker.\$1 ]; do compute; done
fi
$append_command
unlink $PWD/peaks/\$1.txt 2> /dev/null
if \$is_late; then
  touch $marker.removed
  until [ -e $marker.may_finish ]; do compute; done
fi
[ -e $marker.cut ] || sleep 0.5
echo \$1 > $PWD/peaks/\$1.txt
touch $marker.\$1
SCRIPT
timeout -k 5 280 metacomm run --quiet --output out --config sites.toml --table table.csv -- bash model.sh '{x}' 2> stderr &
run_pid=$!
wait_until 60 has_status out "status['sites'][1]['saved_count'] > 1" || report_setup_error "site s1 has saved no results"
touch marker.slow
wait_until 30 test -e marker.started || report_setup_error "site s1 runs no member"
metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
touch marker.cut
wait_until 90 has_status out "status['saved_count'] == 30" || report_setup_error "site s0 has not saved all members"
# The timeout for a hung unit grows with the units' durations, and so with the machine's load.
wait_until "$compute_seconds" has_no_background_jobs
touch marker.may_finish
wait "$run_pid" || report_setup_error "exit status $?: $(tail -n 1 stderr)"
[ -e marker.removed ] || report_setup_error "site s1 has removed no file after the cut"
file_count=$(find peaks -type f -size +0 | wc -l)
((file_count == 30)) && report_pass "all 30 saved members have complete files"
report_failure "exit status 0; $(count_saved_rows out) members are saved, but $file_count have a file"
