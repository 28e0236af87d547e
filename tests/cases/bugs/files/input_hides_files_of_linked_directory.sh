#!/bin/bash
# The shared input has the link model/data -> ../data. That directory has roughness.txt, for which the model has a
# default. --input gives each member one further file, data/storm.txt.
# Expected: the member finds model/data/roughness.txt, as in a serial run; or a refusal.
# CONTROL=1 stages the storm outside ./data.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model data
ln -s ../data model/data
echo 10 > data/roughness.txt
for row in {1..4}; do echo "$row" > "storm_$row.txt"; done
cat > model/run.sh <<'SCRIPT'
roughness=1
[ ! -e model/data/roughness.txt ] || roughness=$(cat model/data/roughness.txt)
echo $((roughness * $(cat "$1"))) > flow.txt
SCRIPT
target=data/storm.txt
[ -z "${CONTROL:-}" ] || target=storm.txt
write_table 4
run_job $hang_timeout --workers 2 --table table.csv --shared-input model --input "storm_{x}.txt:$target" \
  --output-column flow=flow.txt --discard-stdout -- sh -e model/run.sh "$target"
report_job_outcome '$4 == 10 * $3' "were computed without model/data/roughness.txt"
