#!/bin/bash
# A helper keeps work arrays in a global dict. The unit gets its rain array before load_checkpoint and fills it each day,
# and a lambda in the checkpoint reads it through the same helper. The worker is killed once, on day 10 of 20.
# load_checkpoint replaces the dict's array with a copy, so the lambda reads the rain of one day for all further days.
# Expected: 840.0, as without the kill, by continuing or by starting again.
# Without the option per_process, the checkpoint is refused.
# CONTROL=1 kills no worker.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, numpy, os, signal, time

work_arrays = {}

def get_work_array(name):
    if name not in work_arrays:
        work_arrays[name] = numpy.zeros(4)
    return work_arrays[name]

def simulate(scale):
    rain = get_work_array("rain")
    state = metacomm.load_checkpoint() or {
        "day": 0, "total": 0.0, "get_inflow": lambda: scale * get_work_array("rain").sum()}
    while state["day"] < 20:
        time.sleep(0.15)
        state["day"] += 1
        rain[:] = state["day"]
        state["total"] += state["get_inflow"]()
        metacomm.save_checkpoint(state)
        if scale == 1 and state["day"] == 10 and not os.path.isdir("has_died"):
            os.mkdir("has_died")
            os.kill(os.getpid(), signal.SIGKILL)
    return state["total"]

print(metacomm.map(simulate, {"scale": [2, 1]}, per_process=["work_arrays"], output="out", config="sites.toml", progress=False)["value"][-1])
PYTHON
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
require_refusal_without_declaration
[ "${CONTROL:-0}" != 1 ] || mkdir has_died
timeout -k 5 $hang_timeout python3 script.py > stdout 2> stderr || report_setup_error "the script failed: $(tail -n 1 stderr)"
[ "$(cat stdout)" = 840.0 ] && report_pass "the total is 840.0"
report_failure "the total is $(cat stdout); expected 840.0"
