#!/bin/bash
# The wrapper starts the model in the background and lacks `wait`. At each time step the model opens its output, appends
# a line and closes it, as Fortran's position="append" and R's write(append = TRUE) do.
# Expected: the members fail, or have all 40 time steps.
# CONTROL=1 keeps the output open.
source "$(dirname "$0")/../../lib/serial.sh"

if [ -n "${CONTROL:-}" ]; then
  echo '(for step in $(seq 40); do echo $step; sleep 0.1; done > flow.txt) &' > run.sh
else
  echo '(for step in $(seq 40); do echo $step >> flow.txt; sleep 0.1; done) &' > run.sh
fi
write_table 2
run_job $hang_timeout --workers 2 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh run.sh {x}
report_job_outcome 'split($4, values, " ") == 40' "have fewer than 40 time steps"
