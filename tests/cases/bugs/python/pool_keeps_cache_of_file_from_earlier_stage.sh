#!/bin/bash
# For each of 3 scenarios, one call of a Pool writes forcing.txt, and the calls that follow read it through
# functools.cache. The script clears that cache after each write, so a serial loop is correct. The workers that have
# not written the file keep their caches, and compute with an earlier forcing, without an error.
# Expected: the minima 1 2 3, or a refusal.
# CONTROL=1 writes the file in the script.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools, pathlib, time
def write_forcing(rain):
    pathlib.Path("forcing.txt").write_text(str(rain))
@functools.cache
def load_forcing():
    return int(pathlib.Path("forcing.txt").read_text())
def simulate_member(factor):
    time.sleep(0.05)
    return factor * load_forcing()
PYTHON
cat > script.py <<PYTHON
import metacomm
from model import load_forcing, simulate_member, write_forcing
if __name__ == "__main__":
    minima = []
    with metacomm.Pool(workers=3, output="out") as pool:
        for rain in (1, 2, 3):
            write_forcing(rain) if ${CONTROL:-0} else pool.submit(write_forcing, rain).result()
            load_forcing.cache_clear()
            minima.append(min(pool.map(simulate_member, [1] * 30)))
    print(*minima)
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_outcome "1 2 3" "the minima"
