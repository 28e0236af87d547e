#!/bin/bash
# A script submits both stages of a scenario through one function, run_stage(name, value). The stage "prepare" writes
# forcing.txt, and "simulate" reads it through functools.cache. The script clears that cache after each write, so a
# serial loop is correct. Every worker keeps the first forcing for all scenarios, without an error.
# Expected: the minima 1 2 3, or a refusal.
# CONTROL=1 submits write_forcing itself.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools, pathlib, time
def write_forcing(rain):
    return pathlib.Path("forcing.txt").write_text(str(rain))
@functools.cache
def load_forcing():
    return int(pathlib.Path("forcing.txt").read_text())
def run_stage(name, value):
    time.sleep(0.05)
    return write_forcing(value) if name == "prepare" else value * load_forcing()
PYTHON
cat > script.py <<PYTHON
import metacomm
from model import load_forcing, run_stage, write_forcing
if __name__ == "__main__":
    minima = []
    with metacomm.Pool(workers=3, output="out") as pool:
        for rain in (1, 2, 3):
            (pool.submit(write_forcing, rain) if ${CONTROL:-0} else pool.submit(run_stage, "prepare", rain)).result()
            load_forcing.cache_clear()
            minima.append(min(pool.map(run_stage, ["simulate"] * 30, [1] * 30)))
    print(*minima)
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_outcome "1 2 3" "the minima"
