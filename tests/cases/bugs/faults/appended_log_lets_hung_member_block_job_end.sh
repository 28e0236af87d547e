#!/bin/bash
# Each member appends a line to a shared log at its start, and leaves a file of its own at its end. A site is cut off, and its
# member retries 10 times a second to reach a server. The other site saves all members, but `run` never ends.
# Expected: exit status 0 soon after the last result, as in 0.3.0: appending is no side effect, and no file is incomplete.
# CONTROL=1 appends to no log.
source "$(dirname "$0")/../../lib/common.sh"

mkdir peaks
write_three_sites 1 1 0
sed -i '1i reissue_timeout = "2s"' sites.toml
{ echo x; seq 40; } > table.csv
log_path=$PWD/progress.log
[ -z "${CONTROL:-}" ] || log_path=/dev/null
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
echo "starting \$1" >> $log_path
while [ \$METACOMM_SITE = s1 ] && [ -e /proc/$$/cwd/outage ]; do echo >> /proc/$$/cwd/retries; sleep 0.1; done
[ -e /proc/$$/cwd/cut ] || sleep 0.5
echo \$1 > $PWD/peaks/\$1.txt
SCRIPT
metacomm run --quiet --output out --config sites.toml --table table.csv -- sh model.sh '{x}' > stdout 2> stderr &
run_pid=$!
wait_until $hang_timeout has_status out "status['sites'][1]['saved_count'] > 1" || report_setup_error "site s1 has saved no results"
touch outage
wait_until $hang_timeout test -e retries || report_setup_error "site s1 runs no member"
metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
touch cut
wait_for_saved_count out 40
wait_until $hang_timeout has_no_background_jobs || {
  rm outage
  report_failure "all results are saved, but run has not ended: $(tail -n 1 stderr)"
}
wait "$run_pid" || report_failure "exit status $?"
report_pass "run has ended with status 0"
