#!/bin/bash
# The master's host is upgraded, and an ssh site still has release 0.2.0. Its stand-in greets as the agents of
# that release and of 0.3.0 do, and exits.
# Expected: status 2 with "the host has another version of metacomm", or another message that names the release.
# CONTROL=1 has this release at the site.
source "$(dirname "$0")/../../lib/origin_host.sh"

printf '#!/bin/sh\necho metacomm agent protocol 2\nsleep 0.2\n' > old_metacomm
chmod +x old_metacomm
write_ssh_site
[ -n "${CONTROL:-}" ] || echo "metacomm_path = \"$work_directory/old_metacomm\"" >> sites.toml
printf '%s\n' x 1 2 > table.csv
run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
  --table "$work_directory/table.csv" -- echo '{x}' 2> run.log
exit_status=$?
((exit_status == 0)) && report_pass "the run has status 0"
grep -qE 'version|release|metacomm 0\.2\.0' run.log && report_pass "the message names the version"
report_failure "exit status $exit_status: $(tail -1 run.log | sed "s|$work_directory/||")"
