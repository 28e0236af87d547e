#!/bin/bash
# A function of the user's module has a decorator without functools.wraps, and reads a variable of its module. The
# function of metacomm.map sets that variable from its row, and then calls it. Row 0 has the default value.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 adds functools.wraps.
source "$(dirname "$0")/../../lib/python.sh"

cat > channel.py <<'PYTHON'
import functools

ROUGHNESS = 1.0

def check_depth(function):
    @functools.wraps(function)
    def call_function(depth):
        assert depth >= 0
        return function(depth)
    return call_function

@check_depth
def compute_flow(depth):
    return depth / ROUGHNESS
PYTHON
[ -n "${CONTROL:-}" ] || sed -i /functools.wraps/d channel.py
cat > script.py <<'PYTHON'
import channel, metacomm, time

def simulate(roughness):
    time.sleep(roughness / 2)  # The script's own check runs while only unit 0 is saved.
    channel.ROUGHNESS = roughness
    return channel.compute_flow(8.0)

results = metacomm.map(simulate, {"roughness": [1.0, 2.0, 4.0]}, output="out", workers=1, progress=False)
print(results["value"][:].tolist())
PYTHON
run_script
report_script_outcome "[8.0, 4.0, 2.0]" "flows by roughness"
