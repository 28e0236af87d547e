#!/bin/bash
# Each member writes its own report, and reads corrected rainfall if that exists. After a finished run, the user adds
# corrected rainfall for the same year, and appends rows.
# Expected: the resume is refused, since no cell selects the new file.
# CONTROL=1 writes no reports.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir data reports
echo 10 > data/rain2020.txt
echo "printf \$((\$(cat $PWD/data/corrected\$2.txt 2> /dev/null || cat $PWD/data/rain\$2.txt) * \$1))" > model.sh
is_control || echo "echo done > $PWD/reports/\$1.txt" >> model.sh
(echo x,year; seq -f %g,2020 6) > table.csv
command=(--workers 1 --table table.csv -- sh model.sh {x} {year})
run_job $hang_timeout "${command[@]}"
require_success "the first run"
echo 20 > data/corrected2020.txt
seq -f %g,2020 7 12 >> table.csv
resume_job $hang_timeout --append "${command[@]}"
report_job_outcome '$5 == 10 * $3' "come from the corrected file"
