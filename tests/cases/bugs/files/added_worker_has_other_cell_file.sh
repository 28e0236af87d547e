#!/bin/bash
# Cells name rain.txt. The user adds workers with `metacomm worker`, from a directory with an outdated copy of that
# file. A second site with such a copy behaves alike.
# Expected: the workers are turned away, or the run has status 2.
# CONTROL=1 names the file in the command.
source "$(dirname "$0")/../../lib/common.sh"

mkdir outdated
echo 5 > rain.txt
echo 7 > outdated/rain.txt
printf '#!/bin/sh\nsleep 0.2\necho $(($1 * $(cat "$2")))\n' | tee model.sh > outdated/model.sh
chmod +x model.sh outdated/model.sh
{ echo x,rain; seq 1 80 | sed 's/$/,rain.txt/'; } > table.csv
timeout -k 5 $hang_timeout metacomm run --quiet --output out --workers 1 --table table.csv --output-column y=- --discard-stdout \
  -- ./model.sh '{x}' "$([ -n "${CONTROL:-}" ] && echo rain.txt || echo '{rain}')" 2> run.log &
run_pid=$!
wait_for_saved_count out 3
(cd outdated && exec metacomm worker --job ../out --count 2 -- $(cat ../out/table_program)) 2> worker.log &
wait $run_pid
exit_status=$?
outdated_count=$(count_saved_rows out '$5 == 7 * $3')
summary="exit status $exit_status; $outdated_count results have the outdated copy; $(wc -l < run.log) lines of messages"
((exit_status == 0 && outdated_count > 0)) && report_failure "$summary"
report_pass "$summary"
