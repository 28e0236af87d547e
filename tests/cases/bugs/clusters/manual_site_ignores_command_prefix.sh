#!/bin/bash
# A manual site has command_prefix = ["env", "SCALE=3"], and its host is started with `metacomm node`. The model
# multiplies its cell by $SCALE, or by 1 without it. CONTROL=1 makes the launcher of the same site "ssh".
# Expected: every result is 3 times its cell, or the configuration is refused.
source "$(dirname "$0")/../../lib/common.sh"

unset SCALE
write_mock_ssh
cat > sites.toml <<TOML
log_replicas = 0

[[site]]
name = "lab"
hosts = ["127.0.0.2"]
workers = 2
first_port = $(choose_first_port)
command_prefix = ["env", "SCALE=3"]
TOML
if [ -n "${CONTROL:-}" ]; then
  printf 'launcher = "ssh"\nssh_command = ["%s"]\ndirectory = "%s"\n' "$PWD/mock_ssh" "$PWD/lab" >> sites.toml
else
  echo 'launcher = "manual"' >> sites.toml
fi
printf '#!/bin/sh\nprintf $(($1 * ${SCALE:-1}))\n' > model.sh
chmod +x model.sh
(echo x; seq 10) > table.csv

if ! metacomm init --config sites.toml --job job > init.log 2>&1; then
  grep -q command_prefix init.log && report_pass "the configuration is refused: $(tail -n 1 init.log)"
  report_setup_error "init failed: $(tail -n 1 init.log)"
fi
timeout -k 5 $hang_timeout metacomm run --quiet --job job --output out --table table.csv -- "$PWD/model.sh" {x} > run.log 2>&1 &
run_pid=$!
if [ -z "${CONTROL:-}" ]; then
  wait_until $hang_timeout test -s out/table_program || report_setup_error "the run did not start: $(tail -n 1 run.log)"
  metacomm node --job job --host 127.0.0.2 --output host_data -- $(cat out/table_program) > node.log 2>&1 &
fi
wait $run_pid
exit_status=$?

wrong_count=$(count_saved_rows out '$4 != 3 * $3')
summary="exit status $exit_status, $(count_saved_rows out) results saved, $wrong_count of them computed without SCALE=3"
((wrong_count == 0)) || report_failure "$summary"
((exit_status == 0)) || report_setup_error "$summary: $(tail -n 1 run.log)"
report_pass "$summary"
