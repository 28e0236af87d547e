#!/bin/bash
# The master's site is a batch site with replica_hosts and store=site fields, on one shared file system. The master is moved
# as in "Move the master yourself" of docs/takeover.md. That has status 0, but every field is then lost for the new
# directory, although its file is intact. `retry --lost-fields` would discard all results.
# Promises T7, SO1 and L15: the new directory gets the saved results.
# Expected: the fields stay readable, or the move is refused.
# Cause: the gateways of the login node keep their store in the output directory (SitePlanner::MakeAgent). LocalStores knows
# only the latest origin_directory, and no earlier one.
# CONTROL=1 sets store_directory.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

output_directory=$work_directory/shared/out
printf '%s\n' 'replica_hosts = ["127.0.0.2", "127.0.0.3"]' '[[site]]' 'name = "campus"' 'launcher = "pbs"' 'workers = 0' \
  'first_port = 9000' "directory = \"$PWD/shared/site\"" "ssh_command = [\"$PWD/mock_ssh\"]" > sites.toml
[ -z "${CONTROL:-}" ] || echo "store_directory = \"$PWD/shared/store\"" >> sites.toml
{ echo row; seq 5; } > rows.csv
printf '#!/bin/sh\nseq $1 99 > grid.txt\n' > member.sh
chmod +x member.sh
table_options=(--table "$work_directory/rows.csv" --output-column 'grid=grid.txt,shape=N,store=site')
program=("$work_directory/member.sh" '{row}')
run_metacomm() { run_on_host "$1" timeout $hang_timeout metacomm "${@:2}" > command.log 2>&1; }

start_run 127.0.0.1 "${table_options[@]}"
wait_until $hang_timeout test -s shared/out/table_program || report_setup_error "$(tail -n 1 127.0.0.1.log)"
# The user's own batch script.
run_metacomm 127.0.0.9 worker --job "$output_directory" -- $(cat shared/out/table_program)
wait_for_exit $hang_timeout && [ $exit_status = 0 ] && run_metacomm 127.0.0.1 verify "$output_directory" --stored-fields ||
  report_setup_error "the first run failed: $(tail -n 1 127.0.0.1.log)"

cp -a shared/out/job job
run_metacomm 127.0.0.4 run --quiet --job "$PWD/job" --output "$PWD/shared/new" --adopt "${table_options[@]}" -- "${program[@]}"
exit_status=$?
[ $exit_status != 2 ] || report_pass "the move is refused: $(tail -n 1 command.log)"
run_metacomm 127.0.0.4 verify "$PWD/shared/new" --stored-fields ||
  report_failure "the move had status $exit_status, and then: $(tail -n 2 command.log | tr '\n' ' ')"
report_pass "every field is readable"
