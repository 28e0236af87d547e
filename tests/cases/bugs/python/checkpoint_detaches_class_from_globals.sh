#!/bin/bash
# The function stores its row's roughness in a global dict at its start, a class of the script reads that dict, and the
# checkpoint is an instance of the class. One worker is killed once, and its unit continues from a checkpoint.
# Expected: the values of a serial loop.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/python.sh"

printf 'checkpoint_interval = "1s"\n[[site]]\nname = "home"\nworkers = 1\n' > sites.toml
cat > script.py <<'PYTHON'
import metacomm, os, time

PARAMETERS = {"roughness": 0.0}

class Reach:
    def __init__(self):
        self.day, self.volume = 0, 0.0

    def advance_day(self):
        self.day, self.volume = self.day + 1, self.volume + PARAMETERS["roughness"]

def simulate(roughness, step_seconds):
    PARAMETERS["roughness"] = roughness
    reach = metacomm.load_checkpoint() or Reach()
    while reach.day < 100:
        reach.advance_day()
        time.sleep(step_seconds)
        metacomm.save_checkpoint(reach)
    while step_seconds > 0 and os.path.exists("/proc/self/cwd/hold"):  # The observer ignores paths below /proc.
        time.sleep(0.05)
    return reach.volume

table = {"roughness": [1.0, 2.0, 3.0, 4.0], "step_seconds": [0.0, 0.08, 0.0, 0.0]}
print(metacomm.map(simulate, table, output="out", config="sites.toml", progress=False)["value"][:].tolist())
PYTHON

kill_worker() {
  wait_until $hang_timeout has_status out "any(process['role'] == 'worker' for process in status['processes'])" || return
  sleep 4
  kill -KILL $(list_pids out "process['role'] == 'worker'") && touch worker_was_killed
  rm hold
}
[ -n "${CONTROL:-}" ] || touch hold
[ -n "${CONTROL:-}" ] || kill_worker &
run_script
[ -n "${CONTROL:-}" ] || [ -e worker_was_killed ] || report_setup_error "no worker was killed"
report_script_outcome "[100.0, 200.0, 300.0, 400.0]" "units after a continued one"
