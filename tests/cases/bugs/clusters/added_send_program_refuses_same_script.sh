#!/bin/bash
# Each member of a table run archives a file. The user turns on send_program, which sends a script that is identical to
# the site's own, and appends rows.
# Expected: "the configuration may change freely", so all 20 members are saved.
# CONTROL=1 leaves send_program off.
source "$(dirname "$0")/../../lib/send_program.sh"

mkdir archive
echo "echo done > '$work_directory/archive/'\$cell" >> model
cp model lab_project/
write_ssh_sites 'hosts = ["127.0.0.1"]'
sed /send_program/d sites.toml > first_sites.toml
[ -z "${CONTROL:-}" ] || cp first_sites.toml sites.toml
write_table 10
run_job $hang_timeout --config first_sites.toml --table table.csv -- ./model '{x}'
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
write_table 20
resume_job $hang_timeout --append --config sites.toml --table table.csv -- ./model '{x}'
((exit_status == 0 && $(count_saved_rows out '$4 == 2 * $3') == 20)) && report_pass "all 20 members are saved"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
