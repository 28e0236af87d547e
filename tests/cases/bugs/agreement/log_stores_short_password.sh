#!/bin/bash
# The shell that starts a job has short credentials in variables that no member reads. The log stores them as plain text,
# since the filter of names matches only whole words, and other users may read the log under umask 022.
# Expected: no file that others may read has such a value.
# CONTROL=1 separates the words of the names with underscores.
source "$(dirname "$0")/../../lib/single_host.sh"

umask 022
write_table 2
variables=(SSHPASS=Zq7x_a DBPASSWORD=Zq7x_b GPG_PASSPHRASE=Zq7x_c APIKEY=Zq7x_d DUO_PASSCODE=8301749265)
is_control && variables=(FTP_PASS=Zq7x_a DB_PASSWORD=Zq7x_b GPG_PASS_PHRASE=Zq7x_c API_KEY=Zq7x_d DUO_PASS_CODE=8301749265)
export "${variables[@]}"
run_job $hang_timeout --workers 1 --table table.csv -- echo '{x}'
require_success "the run"
find out -type d ! -perm -o=x -prune -o -type f -perm -o=r -exec grep -aoHE 'Zq7x_.|8301749265' {} + | sort -u > matches
[ -s matches ] || report_pass "no file that others may read has a credential"
report_failure "others may read $(paste -sd ' ' matches)"
