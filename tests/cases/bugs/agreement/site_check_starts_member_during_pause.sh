#!/bin/bash
# Site s1 has a further variable, so it must repeat a saved member. That task waits behind its worker's running member.
# The user pauses the job. When the running member ends, the worker starts the repetition, which takes a whole member's time.
# Expected: running units finish, and no others start (running.md).
# CONTROL=1 gives both sites the same variables.
source "$(dirname "$0")/../../lib/common.sh"

printf '[[site]]\nname = "%s"\nworkers = 1\n' s0 s1 > sites.toml
[ -n "${CONTROL:-}" ] || echo 'command_prefix = ["env", "SITE_QUEUE=long"]' >> sites.toml
{ echo x; seq 20; } > table.csv
# The observer ignores paths below /proc. Each site's second member waits for marker.release.
marker=/proc/$$/cwd/marker
cat > model.sh <<SCRIPT
echo \$1 >> $marker.started
if [ -e $marker.\$METACOMM_SITE ]; then until [ -e $marker.release ]; do sleep 0.1; done; fi
sleep 0.5
touch $marker.\$METACOMM_SITE
echo \$1
SCRIPT
timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv -- sh model.sh '{x}' 2> stderr &
has_started_count() { (($(wc -l < marker.started) >= $1)); } 2> /dev/null
wait_for_saved_count out 2
wait_until $hang_timeout has_started_count 4 || report_setup_error "the sites have not started their second members"
metacomm pause out > /dev/null || report_setup_error "the job was not paused"
wait_until $hang_timeout has_status out "status['state'] == 'paused'" || report_setup_error "the state is not paused"
(($(wc -l < marker.started) == 4)) || report_pass "the check has started before the pause"
touch marker.release
wait_until 4 has_started_count 5 && report_failure "the member with x = $(tail -n 1 marker.started) has started in a paused job"
metacomm resume out > /dev/null || report_setup_error "the job was not resumed"
wait $! || report_failure "exit status $? after the pause: $(tail -n 1 stderr)"
[ -n "${CONTROL:-}" ] || (($(wc -l < marker.started) > 20)) || report_failure "the check has not run after the pause"
report_pass "no member has started during the pause"
