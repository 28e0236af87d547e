#!/bin/bash
# Each member writes its file to a directory that all sites share. A site is cut off, and finishes a member meanwhile. The link
# returns after another site has started that member again. The first result is saved, and then that site's worker dies.
# Expected: every saved member has a complete file.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir peaks
write_three_sites 1 1 0
sed -i '1i reissue_timeout = "4s"' sites.toml
write_table 30
cat > model.sh <<SCRIPT
exec 3> $PWD/peaks/\$1.txt
if [ \$METACOMM_SITE = s1 ]; then
  touch $barrier_path.\$1
elif [ -e $barrier_path.\$1 ] && [ ! -e $barrier_path.repeated ]; then
  touch $barrier_path.repeated
  sleep 100
fi
sleep 1
echo \$1 >&3
SCRIPT
start_job --config sites.toml --table table.csv -- sh model.sh '{x}'
wait_until 30 has_ended_or_saved_at_all_sites || report_setup_error "a site has saved no result within 30 s"
if ! is_control; then
  metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
  wait_until 25 test -e barrier.repeated || report_setup_error "site s0 has repeated no member of s1"
  metacomm testbed heal out s1 > /dev/null
  wait_for_saved_count out 30
  sleep 2
  kill -KILL "$(list_pids out "process['role'] == 'worker' and process['site'] == 's0'")" 2> /dev/null
fi
wait_for_job
require_success "the run"
empty_count=$(find peaks -empty | wc -l)
((empty_count == 0)) && report_pass "all $(count_saved_rows out) saved members have complete files"
report_failure "exit status 0; $empty_count of $(count_saved_rows out) saved members have an empty file"
