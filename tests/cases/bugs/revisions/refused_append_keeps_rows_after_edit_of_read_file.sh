#!/bin/bash
# Members look up their row in the table, which lies in the model's directory. The user appends rows to the finished
# job. That is refused with the advice to restore the table, but the job keeps the rows, so the restored table is refused
# too. The workers are at another site than the master.
# Expected: the append succeeds, or the job is complete again with the restored table.
# CONTROL=1 has the workers at the master's site.
# shellcheck disable=SC2016 # The model expands its variables.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir catchment
echo 'printf %s "$(grep -x $1 catchment/table.csv)"' > catchment/model.sh
(echo x; seq 12) | tee original.csv > catchment/table.csv
write_local_site "$(is_control && echo 2 || echo 0)"
is_control || printf '%s\n' '[[site]]' 'name = "cluster"' 'workers = 2' >> sites.toml
command=(--config sites.toml --table catchment/table.csv -- sh catchment/model.sh '{x}')
run_job $hang_timeout "${command[@]}"
require_success "the first run"
seq 13 20 >> catchment/table.csv
resume_job $hang_timeout --append "${command[@]}"
((exit_status == 2)) || report_job_outcome '$4 == $3' "come from the table without their row"
cp original.csv catchment/table.csv
resume_job $hang_timeout "${command[@]}"
((exit_status == 0)) && report_pass "the job is complete with the restored table"
report_failure "exit status $exit_status with $(query_status out "status['unit_count']") units: $(tail -n 1 stderr)"
