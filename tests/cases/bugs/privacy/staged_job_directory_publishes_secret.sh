#!/bin/bash
# A user keeps the job directory of `metacomm init` beside the model's script, and runs a table with the command
# model/run.sh. A named script is staged with its directory; `--shared-input model:.` has the same effect. The umask is
# 022.
# Expected: the job directory is not staged, as a table's output directory is not, or the run is refused.
# CONTROL=1 puts the job directory outside the model's directory.
source "$(dirname "$0")/../../lib/users.sh"

job_directory=$([ -n "${CONTROL:-}" ] && echo job || echo model/job)
run_as_owner mkdir model
printf '#!/bin/sh\nfind . -name gateway.key\n' > owner/model/run.sh
chmod +x owner/model/run.sh
printf '[[site]]\nname = "a"\nworkers = 1\n' > owner/sites.toml
printf 'x\n1\n' > owner/members.csv
run_as_owner metacomm init --config sites.toml --job $job_directory > log 2>&1 ||
  report_setup_error "metacomm init failed: $(tail -1 log)"
run_as_owner timeout $hang_timeout metacomm run --quiet --job $job_directory --output out --table members.csv -- model/run.sh > log 2>&1
exit_status=$?
((exit_status == 0 || exit_status == 2)) || report_setup_error "the run has exit status $exit_status: $(tail -1 log)"

secret_path=$(run_as_other grep -rlsF -f - ../owner < owner/$job_directory/secret | sort | head -1)
key_path=$(run_as_other grep -rls 'PRIVATE KEY' ../owner | sort | head -1)
[ -z "$secret_path$key_path" ] ||
  report_failure "user $other_id reads the job's secret in ${secret_path:-no file}, and its TLS key in ${key_path:-no file}"
! metacomm export owner/out 2> /dev/null | grep -q gateway.key || report_failure "a member has received the TLS key"
report_pass "the credentials stay in the job directory; exit status $exit_status"
