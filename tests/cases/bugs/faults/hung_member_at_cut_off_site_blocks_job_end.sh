#!/bin/bash
# Each member leaves a file of its own in a shared directory. A site is cut off, and its member retries 10 times a second to
# reach a server, before it has opened any file. The other site saves all members, but `run` never ends.
# Expected: exit status 0 soon after the last result, as in 0.3.0: one failed site does not stop the others.
# CONTROL=1 leaves no file, so that members have no side effects.
source "$(dirname "$0")/../../lib/common.sh"

mkdir peaks
write_three_sites 1 1 0
sed -i '1i reissue_timeout = "2s"' sites.toml
{ echo x; seq 40; } > table.csv
peak_directory=$PWD/peaks
[ -z "${CONTROL:-}" ] || peak_directory=.
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
while [ \$METACOMM_SITE = s1 ] && [ -e /proc/$$/cwd/outage ]; do echo >> /proc/$$/cwd/retries; sleep 0.1; done
[ -e /proc/$$/cwd/cut ] || sleep 0.5
echo \$1 > $peak_directory/\$1.txt
SCRIPT
metacomm run --quiet --output out --config sites.toml --table table.csv -- sh model.sh '{x}' > stdout 2> stderr &
run_pid=$!
wait_for_saved_count out 6
touch outage
wait_until $hang_timeout test -e retries || report_setup_error "site s1 runs no member"
metacomm testbed cut out s1 > /dev/null || report_setup_error "the link was not cut"
touch cut
wait_for_saved_count out 40
wait_until $hang_timeout has_no_background_jobs || report_failure "all results are saved, but run has not ended: $(tail -n 1 stderr)"
wait "$run_pid" || report_failure "exit status $?"
report_pass "run has ended with status 0"
