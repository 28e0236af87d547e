#!/bin/bash
# A table run has a manual site with its own `program`, as for another architecture, and `metacomm node` starts its
# host. CONTROL=1 leaves `program` out.
# Expected: the site's program runs once for each row, with that row's cell, and the job completes.
source "$(dirname "$0")/../../lib/common.sh"

printf '#!/bin/sh\necho "$*" >> %s\nprintf %%s "$1"\n' "$PWD/arguments.log" | tee model > model_legacy
chmod +x model model_legacy
cat > sites.toml <<TOML
log_replicas = 0

[[site]]
name = "legacy"
launcher = "manual"
hosts = ["127.0.0.2"]
workers = 2
first_port = $(choose_first_port)
TOML
[ -n "${CONTROL:-}" ] || echo "program = [\"$PWD/model_legacy\"]" >> sites.toml
(echo x; seq 10) > table.csv

metacomm init --config sites.toml --job job > init.log 2>&1 || report_setup_error "init failed: $(tail -n 1 init.log)"
timeout -k 5 $hang_timeout metacomm run --quiet --job job --output out --table table.csv -- "$PWD/model" {x} > run.log 2>&1 &
run_pid=$!
wait_until $hang_timeout test -s out/table_program || report_setup_error "the run did not start: $(tail -n 1 run.log)"
timeout -k 5 $hang_timeout metacomm node --job job --host 127.0.0.2 --output host_data -- $(cat out/table_program) > node.log 2>&1
node_status=$?
wait $run_pid
exit_status=$?

summary="run has exit status $exit_status and node $node_status; $(count_saved_rows out '$3 == $4') of 10 members are saved"
((exit_status == 0)) && ! grep -q table-rank arguments.log && report_pass "$summary"
report_failure "$summary; the model's first arguments were '$(head -c 24 arguments.log)...'"
