#!/bin/bash
# At the start of a unit, the function sets a global variable, and puts a lambda that reads it into its state. It
# checkpoints that state. Its worker is killed once.
# Expected: the total 40, as without the kill, or a refusal.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, os, signal, sys, time

IS_CONTROL = sys.argv[1] == "1"
rain_rate = 0

def simulate(rate):
    global rain_rate
    state = metacomm.load_checkpoint()
    if state is None:
        rain_rate = rate
        state = {"day": 0, "total": 0, "get_rain": lambda: rain_rate}
    while state["day"] < 20:
        time.sleep(0.15)
        state["day"] += 1
        state["total"] += state["get_rain"]()
        metacomm.save_checkpoint(state)
        if state["day"] == 18 and not IS_CONTROL and not os.path.isdir("has_died"):
            os.mkdir("has_died")
            os.kill(os.getpid(), signal.SIGKILL)
    return state["total"]

print(metacomm.map(simulate, {"rate": [2]}, output="out", config="sites.toml", progress=False)["value"][0])
PYTHON
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
run_script "${CONTROL:-0}"
report_script_outcome 40 "a unit that continued from its checkpoint"
