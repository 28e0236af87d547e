#!/bin/bash
# A helper caches a terrain of 128 MB in a global dict, and the unit calls it before load_checkpoint. The checkpoint has
# two numbers and a lambda that calls the helper. It gets a copy of the terrain too, and no longer fits the spool.
# The worker is killed once, on day 8 of 10.
# Expected: the unit continues from a checkpoint.
# CONTROL=1 has a terrain of 128 bytes.
source "$(dirname "$0")/../../lib/common.sh"

cat > script.py <<'PYTHON'
import metacomm, numpy, os, signal, sys, time

CELL_COUNT = 16 if sys.argv[1] == "1" else 16_000_000
cache = {}

def get_terrain():
    if "terrain" not in cache:
        cache["terrain"] = numpy.arange(CELL_COUNT, dtype=float)
    return cache["terrain"]

def simulate(scale):
    day_count = min(10, len(get_terrain()))
    state = metacomm.load_checkpoint() or {"day": 0, "total": 0, "get_height": lambda day: scale * get_terrain()[day]}
    if state["day"] > 0:
        os.makedirs("has_continued", exist_ok=True)
    while state["day"] < day_count:
        time.sleep(0.3)
        state.update(day=state["day"] + 1, total=state["total"] + state["get_height"](state["day"]))
        metacomm.save_checkpoint(state)
        if state["day"] == 8 and not os.path.isdir("has_died"):
            while not os.path.exists("/proc/self/cwd/may_die"):  # The observer ignores paths below /proc.
                time.sleep(0.05)
                metacomm.save_checkpoint(state)
            os.mkdir("has_died")
            os.kill(os.getpid(), signal.SIGKILL)
    return state["total"]

print(metacomm.map(simulate, {"scale": [1]}, output="out", config="sites.toml", progress=False)["value"][0])
PYTHON
printf 'checkpoint_interval = "200ms"\nspool_size = "64MiB"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
has_checkpoint() { find out -path '*/checkpoints/*' -type f -size +0 2> /dev/null | grep -q .; }
(wait_until $hang_timeout has_checkpoint; touch may_die) &
timeout -k 5 $hang_timeout python3 script.py "${CONTROL:-0}" > stdout 2> stderr || report_failure "exit status $?: $(tail -n 1 stderr)"
[ -d has_continued ] && report_pass "the unit has continued"
report_failure "the unit began again on day 0"
