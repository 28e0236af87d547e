#!/bin/bash
# A helper configures a library at its first call in each process, and records that in a global flag. A unit's checkpoint has
# a lambda that calls the helper. Its worker is killed once.
# Expected: the totals 20 and 40, as without the kill. The second unit has no checkpoint, and runs later on the same worker.
# Without the option per_process, the checkpoint is refused.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import decimal, metacomm, os, signal, sys, time

IS_CONTROL = sys.argv[1] == "1"
is_configured = False

def round_down(value):
    global is_configured
    if not is_configured:
        decimal.getcontext().rounding, is_configured = decimal.ROUND_FLOOR, True
    return int(decimal.Decimal(value).to_integral_value())

def simulate(rate):
    state = metacomm.load_checkpoint() or {"day": 0, "total": 0, "get_rain": lambda: round_down(rate)}
    while state["day"] < 20:
        time.sleep(0.15)
        state.update(day=state["day"] + 1, total=round_down(state["total"]) + state["get_rain"]())
        metacomm.save_checkpoint(state)
        if state["day"] == 18 and not IS_CONTROL and not os.path.isdir("has_died"):
            os.mkdir("has_died")
            os.kill(os.getpid(), signal.SIGKILL)
    return state["total"]

table = {"rate": [1.75, 2.75]}
print(metacomm.map(simulate, table, per_process=["is_configured"], output="out", config="sites.toml", progress=False)["value"][:].tolist())
PYTHON
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
require_refusal_without_declaration 0
run_script "${CONTROL:-0}"
report_script_acceptance "[20, 40]" "units after a restored checkpoint"
