#!/bin/bash
# A checkpoint has a lambda that calls a function of the script, which fills a global dict as a cache. The worker is
# killed once, on day 19 of 20.
# Expected: the unit continues from a checkpoint.
# Without the option per_process, the checkpoint is refused.
# CONTROL=1 leaves the cache empty.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, os, signal, sys, time

IS_CONTROL = sys.argv[1] == "1"
cache = {}

def read_rain(day):
    return day if IS_CONTROL else cache.setdefault(day, day)

def simulate(scale):
    state = metacomm.load_checkpoint() or {"day": 0, "total": 0, "get_rain": lambda day: scale * read_rain(day)}
    first_day = state["day"]
    while state["day"] < 20:
        time.sleep(0.15)
        state.update(day=state["day"] + 1, total=state["total"] + state["get_rain"](state["day"]))
        metacomm.save_checkpoint(state)
        if state["day"] == 19 and not os.path.isdir("has_died"):
            while not os.path.exists("/proc/self/cwd/may_die"):  # The observer ignores paths below /proc.
                time.sleep(0.05)
                metacomm.save_checkpoint(state)
            os.mkdir("has_died")
            os.kill(os.getpid(), signal.SIGKILL)
    if first_day > 0:
        os.mkdir("has_continued")
    return state["total"]

print(metacomm.map(simulate, {"scale": [1]}, per_process=["cache"], output="out", config="sites.toml", progress=False)["value"][0])
PYTHON
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
require_refusal_without_declaration 0
has_checkpoint() { find out -path '*/checkpoints/*' -type f -size +0 2> /dev/null | grep -q .; }
(wait_until $hang_timeout has_checkpoint; touch may_die) &
run_script "${CONTROL:-0}"
require_success script.py
[ -d has_continued ] && report_pass "the unit has continued"
report_failure "the unit began again on day 0: $(grep -rhI -m 1 'starts again' stderr out | head -n 1)"
