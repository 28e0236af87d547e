#!/bin/bash
# Each member writes its own report, so units have side effects. All rows of a finished run have read the rainfall of
# 2020. The user downloads that of 2021, and appends rows for that year.
# Expected: status 0, and every member is saved.
# CONTROL=1 writes no reports.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir data reports
echo 10 > data/rain2020.txt
echo "sleep 0.1; printf \$((\$(cat $PWD/data/rain\$2.txt) * \$1))" > model.sh
is_control || echo "echo done > $PWD/reports/\$1.txt" >> model.sh
(echo x,year; seq -f %g,2020 6) > table.csv
command=(--workers 1 --table table.csv -- sh model.sh {x} {year})
run_job $hang_timeout "${command[@]}"
require_success "the first run"
echo 20 > data/rain2021.txt
seq -f %g,2021 7 12 >> table.csv
resume_job $hang_timeout --append "${command[@]}"
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$5 == ($4 == 2020 ? 10 : 20) * $3' "are wrong"
