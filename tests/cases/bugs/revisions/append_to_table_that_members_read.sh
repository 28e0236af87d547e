#!/bin/bash
# Members look up their row in the table, which lies in the model's directory. The user appends rows before any result
# is saved. The running job stages the old table.
# Expected: every result is that of its row, or the append has a nonzero status.
# CONTROL=1 appends after ten results.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir catchment
write_blocking_model 'printf %s "$(grep -x $1 catchment/table.csv)"'
mv model.sh catchment
(echo x; seq $(is_control && echo 1 || echo 11) 12) > catchment/table.csv
write_local_site 1 'order = "id"'
arguments=(--config sites.toml --table catchment/table.csv -- sh catchment/model.sh '{x}')
start_job "${arguments[@]}"
wait_until $hang_timeout has_status out "status['running_count'] > 0" || report_setup_error "no member has started"
! is_control || wait_for_saved_count out 10
unit_count=$(wc -l < catchment/table.csv)
echo 13 >> catchment/table.csv
start_job --append "${arguments[@]}"
is_append_decided() { ! kill -0 $job_pid 2> /dev/null || has_status out "status['unit_count'] == $unit_count"; }
wait_until $hang_timeout is_append_decided
release_barrier
wait_for_job
report_job_outcome '$4 == $3' "lack their row"
