#!/bin/bash
# After a spin-up in the model's directory, the user links initial_state.txt to its state.txt. The model starts from
# initial_state.txt if that exists, and writes state.txt, which is a declared output.
# Expected: the values of a `cp -a` copy, as from release 0.3.0, or a refusal.
# CONTROL=1 makes initial_state.txt a copy.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model
echo 100 > model/state.txt
if [ -n "${CONTROL:-}" ]; then cp model/{,initial_}state.txt; else ln -s state.txt model/initial_state.txt; fi
cat > model/run.sh <<'SCRIPT'
storage=0
[ ! -e initial_state.txt ] || storage=$(cat initial_state.txt)
echo $((storage + $1)) > state.txt
SCRIPT
cp -a model serial_model
(cd serial_model && sh -e run.sh 1 && [ "$(cat state.txt)" = 101 ]) || report_setup_error "the serial run starts cold"
write_table 4
run_job $hang_timeout --workers 2 --table table.csv --shared-input model:. --output-column storage=state.txt --discard-stdout \
  -- sh -e run.sh '{x}'
report_job_outcome '$4 == 100 + $3' "come from a cold start"
