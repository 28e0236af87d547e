#!/bin/bash
# The shared input has the link model/forcing -> ../rain, and --input gives each member its own directory ./rain. The
# model reads model/forcing/*. The working directory still has the ./rain of a trial.
# Expected: a link that leads to an --input stays a link, so each member reads its own storm; or a refusal.
# CONTROL=1 reads ./rain directly.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model rain rain_{1..4}
ln -s ../rain model/forcing
echo 50 > rain/trial.txt
for row in {1..4}; do echo "$row" > "rain_$row/storm_$row.txt"; done
directory=model/forcing
[ -z "${CONTROL:-}" ] || directory=rain
echo "cat $directory/* > flow.txt" > model/run.sh
write_table 4
run_job $hang_timeout --workers 2 --table table.csv --shared-input model --input 'rain_{x}:rain' --output-column flow=flow.txt \
  --discard-stdout -- sh -e model/run.sh '{seed}'
report_job_outcome '$4 == $3' "come from the trial's storm"
