#!/bin/bash
# A checkpoint has a lambda that only reads a global pandas Series by date. The worker is killed once, on day 19 of 20.
# Expected: the unit continues from a checkpoint.
# CONTROL=1 reads the Series by position.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, os, pandas, signal, sys, time

IS_CONTROL = sys.argv[1] == "1"
RAIN = pandas.Series(range(20), pandas.date_range("2020", periods=20))

def read_rain(day):
    return RAIN.iloc[day] if IS_CONTROL else RAIN[RAIN.index[day]]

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

print(metacomm.map(simulate, {"scale": [1]}, output="out", config="sites.toml", progress=False)["value"][0])
PYTHON
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
has_checkpoint() { find out -path '*/checkpoints/*' -type f -size +0 2> /dev/null | grep -q .; }
(wait_until $hang_timeout has_checkpoint; touch may_die) &
run_script "${CONTROL:-0}"
require_success script.py
[ -d has_continued ] && report_pass "the unit has continued"
report_failure "the unit began again on day 0: $(grep -rhI -m 1 'starts again' stderr out | head -n 1)"
