#!/bin/bash
# The model's directory has the symbolic link fort.10 -> parameters.txt, as is usual for Fortran models. A template
# fills parameters.txt, and the model reads it through the link. A second template is read directly.
# Expected: each member computes with its own row, as in a serial loop over `cp -a` copies; or a refusal.
# CONTROL=1 lets the wrapper create the link.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model
echo 1 > model/parameters.txt
echo 1 > model/rain.txt
if [ -n "${CONTROL:-}" ]; then
  echo 'ln -s parameters.txt fort.10' > model/run.sh
else
  ln -s parameters.txt model/fort.10
fi
echo 'echo $(($(cat fort.10) * $(cat rain.txt))) > flow.txt' >> model/run.sh
echo '{roughness}' > parameters.txt.tpl
echo '{rain}' > rain.txt.tpl
printf '%s\n' roughness,rain 2,10 3,20 4,30 5,40 > table.csv
run_job $hang_timeout --workers 2 --table table.csv --shared-input model:. --template parameters.txt.tpl --template rain.txt.tpl \
  --output-column flow=flow.txt --discard-stdout -- sh -e run.sh
report_job_outcome '$5 == $3 * $4' "have the base file's roughness"
