#!/bin/bash
# Each member writes its file to a directory that all sites share. A site is cut off, and another site saves its members.
# The job ends while the cut-off site is writing the file of one of them.
# Expected: every saved member has a complete file.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir peaks
write_three_sites 1 1 0
sed -i '1i reissue_timeout = "4s"' sites.toml
write_table 30
# After the cut, s1 opens a file once s0 has written it, and completes it 5 s after release_barrier.
cat > model.sh <<SCRIPT
if [ \$METACOMM_SITE = s1 ] && [ -e $barrier_path.cut ]; then
  wait_for_file() { until [ -e \$1 ]; do head -c 2000000 /dev/zero | cksum > /dev/null; sleep 0.05; done; }
  wait_for_file $barrier_path.\$1
  exec 3> $PWD/peaks/\$1.txt
  touch $barrier_path.opened
  wait_for_file $barrier_path
  sleep 5
else
  exec 3> $PWD/peaks/\$1.txt
  [ -e $barrier_path.cut ] || sleep 1
fi
echo \$1 >&3
touch $barrier_path.\$1
SCRIPT
start_job --config sites.toml --table table.csv -- sh model.sh '{x}'
wait_until 30 has_ended_or_saved_at_all_sites || report_setup_error "a site has saved no result within 30 s"
if ! is_control; then
  metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
  touch barrier.cut
  wait_for_saved_count out 30
  release_barrier
fi
wait_for_job
require_success "the run"
is_control || [ -e barrier.opened ] || report_setup_error "site s1 has started no member after the cut"
empty_count=$(find peaks -empty | wc -l)
((empty_count == 0)) && report_pass "all $(count_saved_rows out) saved members have complete files"
report_failure "exit status 0; $empty_count of $(count_saved_rows out) saved members have an empty file"
