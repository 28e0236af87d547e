#!/bin/bash
# The model's directory has the link data -> data_v2. The user stages the directory, and adds an optional pumping file
# with the target data/pumping.txt, as a second --shared-input or as a second --input.
# Expected: results with the pumping, as from release 0.3.0, or a refusal.
# CONTROL=1 makes data a directory.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir -p model/data_v2
echo 10 > model/data_v2/recharge.txt
if [ -n "${CONTROL:-}" ]; then cp -a model/data_v2 model/data; else ln -s data_v2 model/data; fi
echo 3 > pumping.txt
cat > model/run.sh <<'SCRIPT'
pumping=0
[ ! -e data/pumping.txt ] || pumping=$(cat data/pumping.txt)
echo $(($1 * $(cat data/recharge.txt) - pumping)) > flow.txt
SCRIPT
write_table 4
problems=()
for option in --shared-input --input; do
  run_job $hang_timeout --workers 2 --table table.csv "$option" model:. "$option" pumping.txt:data/pumping.txt \
    --output-column flow=flow.txt --discard-stdout -- sh -e run.sh '{x}'
  wrong_count=$(count_saved_rows out '$4 != 10 * $3 - 3')
  ((exit_status == 2 || (exit_status == 0 && wrong_count == 0))) ||
    problems+=("$option: exit status $exit_status, and $wrong_count of 4 results lack the pumping;")
done
((${#problems[@]} == 0)) && report_pass "no result lacks the pumping"
report_failure "${problems[*]}"
