#!/bin/bash
# A model has two stages. The first writes runoff.txt, a declared output. The second reads it through the link
# inflow.txt. The model has run once in its directory, which is the shared input.
# Expected: the values of a `cp -a` copy, or a refusal.
# CONTROL=1 removes the old runoff.txt.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model
ln -s runoff.txt model/inflow.txt
cat > model/run.sh <<'SCRIPT'
echo "$1" > runoff.txt
echo $((2 * $(cat inflow.txt))) > flow.txt
SCRIPT
(cd model && sh -e run.sh 50 && [ "$(cat flow.txt)" = 100 ]) || report_setup_error "the serial run failed"
[ -z "${CONTROL:-}" ] || rm model/runoff.txt
write_table 4
run_job $hang_timeout --workers 2 --table table.csv --shared-input model:. --output-column flow=flow.txt \
  --output-column runoff=runoff.txt --discard-stdout -- sh -e run.sh '{x}'
report_job_outcome '$4 == 2 * $3' "come from the old runoff.txt"
