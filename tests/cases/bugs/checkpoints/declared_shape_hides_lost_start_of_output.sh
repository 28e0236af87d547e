#!/bin/bash
# A model writes one record a day at its offset in flow.bin, as with access="direct" in Fortran. The status warns that a checkpoint
# would lack the start of that output, and advises to declare its shape. With the shape, a checkpoint is stored, and after a kill the
# new file has the full size, with zeros for days 1 to 3. They are saved with status 0.
# Promise: L1 and CP1, and CF3 (a printed remedy works).
# Expected: the saved series has days 1 to 5, or the job has a nonzero status.
# Cause: CheckpointWatcher::OmitsGrowingOutput assumes that a declared shape shows a missing start.
# CONTROL=1 declares no shape.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.py <<PYTHON
import os, struct, time
day = int(open("state.rst").read()) if os.path.exists("state.rst") else 0
print(day, file=open("$PWD/starts.log", "a"), flush=True)
flow = os.open("flow.bin", os.O_RDWR | os.O_CREAT)
while day < 5:
    os.pwrite(flow, struct.pack("d", day + 1), 8 * day)
    day += 1
    if day == 3:
        with open("state.rst", "w") as file:
            file.write(str(day))
        while not os.path.exists("$barrier_path"):
            time.sleep(0.1)
PYTHON
write_table 1
write_local_site 1 'checkpoint_interval = "200ms"'
start_job --config sites.toml --table table.csv --checkpoint state.rst --discard-stdout \
  --output-array "flow=flow.bin,format=raw,type=float64$(is_control || echo ,shape=5)" -- "$python" model.py
has_decided_on_checkpoint() {
  [ -n "$(find out/gateways -path "*/checkpoints/*" 2> /dev/null)" ] || has_status out "\"have no checkpoint\" in str(status[\"warnings\"])"
}
wait_until $hang_timeout has_decided_on_checkpoint || report_setup_error "no checkpoint was stored or declined"
kill -KILL $(list_pids out "process[\"role\"] == \"worker\"")
has_second_start() { (($(wc -l < starts.log) >= 2)); }
wait_until $hang_timeout has_second_start || report_setup_error "the member did not run again"
release_barrier
wait_for_job
report_job_outcome '$0 ~ /,1[ ,]2[ ,]3[ ,]4[ ,]5,/' "are wrong: $(metacomm export out 2> /dev/null | tail -n 1)"
