#!/bin/bash
# The script has a global model, and a second name for one of its arrays. Each unit resets that array, so no state passes
# between rows. A unit's checkpoint has a lambda that reads the model. Its worker is killed once.
# Expected: the totals 20 and 40, as without the kill. The second unit has no checkpoint, and runs later on the same worker.
# Without the option per_process, the checkpoint is refused.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, numpy, os, signal, sys, time

IS_CONTROL = sys.argv[1] == "1"

class Model:
    def __init__(self):
        self.area, self.depth = 1, numpy.zeros(1, int)

    def add_rain(self, rain):
        self.depth += rain

model = Model()
depth = model.depth

def simulate(rate):
    state = metacomm.load_checkpoint() or {"day": 0, "depth": 0, "get_rain": lambda: rate * model.area}
    depth[:] = state["depth"]
    while state["day"] < 20:
        time.sleep(0.15)
        model.add_rain(state["get_rain"]())
        state.update(day=state["day"] + 1, depth=depth.copy())
        metacomm.save_checkpoint(state)
        if state["day"] == 18 and not IS_CONTROL and not os.path.isdir("has_died"):
            os.mkdir("has_died")
            os.kill(os.getpid(), signal.SIGKILL)
    return depth[0]

table = {"rate": [1, 2]}
print(metacomm.map(simulate, table, per_process=["model"], output="out", config="sites.toml", progress=False)["value"][:].tolist())
PYTHON
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
require_refusal_without_declaration 0
run_script "${CONTROL:-0}"
report_script_acceptance "[20, 40]" "units after a restored checkpoint"
