#!/bin/bash
# Members on four workers only read their parameter from an SQLite database in WAL mode, such as a GeoPackage. After the
# run, the user updates the parameter, and appends rows.
# Expected: status 2.
# CONTROL=1 has one worker.
# Exclusive
source "$(dirname "$0")/../../lib/serial.sh"
command -v sqlite3 > /dev/null || report_setup_error "sqlite3 is not installed"

sqlite3 parameters.db 'pragma journal_mode = wal; create table soil(factor); insert into soil values(1)' > /dev/null
for _ in $(seq 15); do printf '%s\n' ".open $PWD/parameters.db" '.timeout 10000' 'select factor from soil;'; done > query.sql
echo 'echo $(($1 * $(sqlite3 < query.sql | tail -n 1))) > flow.txt' > run.sh
run_arguments=(--workers "$([ -n "${CONTROL:-}" ] && echo 1 || echo 4)" --table table.csv --shared-input query.sql
  --output-column flow=flow.txt --discard-stdout -- sh -e run.sh '{x}')
write_table 200
run_job $hang_timeout "${run_arguments[@]}"
require_success "the first run"
sqlite3 parameters.db 'update soil set factor = 2'
write_table 210
resume_job $hang_timeout --append "${run_arguments[@]}"
report_job_outcome '$4 == $3' "have the new factor, and the others the old"
