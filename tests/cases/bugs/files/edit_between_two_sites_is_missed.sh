#!/bin/bash
# Two sites share a file system. Early members at the first site read rare.txt. The user then edits the file, and late
# members at the second site read it. METACOMM_SITE only makes that placement certain.
# Expected: status 2, or no result from the edited file.
# CONTROL=1 lets the first site read the file both times.
source "$(dirname "$0")/../../lib/serial.sh"

printf '[[site]]\nname = "%s"\nworkers = 1\n' first second > sites.toml
echo 1 > rare.txt
cat > run.sh <<SCRIPT
sleep 0.3
factor=1
if [ \$METACOMM_SITE = first -a \$1 -ge 3 -a \$1 -le 10 ] ||
  [ \$METACOMM_SITE = $([ -n "${CONTROL:-}" ] && echo first || echo second) -a \$1 -gt 45 ]; then
  factor=\$(cat $PWD/rare.txt)
fi
echo \$((\$1 * factor)) > flow.txt
SCRIPT
write_table 60
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out --table table.csv --output-column flow=flow.txt \
  --discard-stdout -- sh -e run.sh {x} 2> stderr &
run_pid=$!
wait_for_saved_count out 25
echo 100 > rare.txt
wait $run_pid
exit_status=$?
report_job_outcome '$4 == $3' "come from the edited file"
