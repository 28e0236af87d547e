#!/bin/bash
# Members look up their row in the table, which lies in the model's directory. The master's site has no workers, and the
# other site sees the same files. The user appends rows while the job runs. The new members get the old table.
# Expected: every result is that of its row, or the append is refused.
# CONTROL=1 has the workers at the master's site.
# shellcheck disable=SC2016 # The model and awk expand their variables.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir catchment
write_blocking_model 'printf %s "$(grep -x $1 catchment/table.csv)"'
mv model.sh catchment
(echo x; seq 12) > catchment/table.csv
write_local_site "$(is_control && echo 2 || echo 0)" 'order = "id"'
is_control || printf '%s\n' '[[site]]' 'name = "cluster"' 'workers = 2' >> sites.toml
arguments=(--config sites.toml --table catchment/table.csv -- sh catchment/model.sh '{x}')
start_job "${arguments[@]}"
wait_for_saved_count out 10
seq 13 20 >> catchment/table.csv
start_job --append "${arguments[@]}"
is_append_decided() { ! kill -0 "$job_pid" 2> /dev/null || has_status out "status['unit_count'] == 20"; }
wait_until $hang_timeout is_append_decided
release_barrier
wait_for_job
report_job_outcome '$4 == $3' "come from the table without their row"
