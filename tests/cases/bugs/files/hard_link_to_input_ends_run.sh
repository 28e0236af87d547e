#!/bin/bash
# The table is sorted by basin. The wrapper makes a hard link to the basin's forcing file, as `cp -al` does, and
# archives its output in a file of its own. Nobody changes a file.
# Expected: status 0, with every member saved.
# CONTROL=1 makes a symbolic link.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir data archive
echo 1 > data/basin_1.txt
echo 2 > data/basin_2.txt
cat > run.sh <<SCRIPT
ln $([ -z "${CONTROL:-}" ] || echo -s) $PWD/data/basin_\$2.txt forcing.txt
# The first member of the second basin is a long one.
if [ \$1 = 13 ]; then sleep 2; else sleep 0.2; fi
echo \$((\$1 * \$(cat forcing.txt))) > flow.txt
cp flow.txt $PWD/archive/flow_\$1.txt
SCRIPT
(echo x,basin; seq -f %g,1 12; seq -f %g,2 13 24) > table.csv
sleep 1
run_arguments=(--workers 3 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e run.sh {x} {basin})
run_job $hang_timeout "${run_arguments[@]}"
((exit_status == 0 && $(count_saved_rows out '$5 == $3 * $4') == 24)) && report_pass "all 24 results are correct"
first_outcome="exit status $exit_status: $(tail -n 1 stderr)"
resume_job $hang_timeout "${run_arguments[@]}"
report_failure "$first_outcome; the resume has exit status $exit_status"
