#!/bin/bash
# An ssh site has program = ["./model"], a path on this host, and send_program = true. The site's files are not
# visible on this host.
# Expected: `metacomm rerun out 0 --site lab` runs that program.
# CONTROL=1 leaves the site's files visible.
source "$(dirname "$0")/../../lib/send_program.sh"

write_ssh_sites 'hosts = ["127.0.0.1"]' 'program = ["./model"]'
write_table 2
run_job $hang_timeout --config sites.toml --table table.csv -- ./model '{x}'
((exit_status == 0)) || report_setup_error "the run has exit status $exit_status"
[ -n "${CONTROL:-}" ] || rm -r ssh/.metacomm
metacomm rerun out 0 --site lab > stdout 2> stderr && report_pass "the member has run"
report_failure "exit status $?: $(tail -n 1 stderr)"
