#!/bin/bash
# The user's module returns its settings from a function with functools.cache. The script changes them between calls of
# a Pool, beginning with their default values.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 keeps the settings in a variable of the module.
source "$(dirname "$0")/../../lib/python.sh"

cat > channel.py <<'PYTHON'
import functools

SETTINGS = {"roughness": 1.0}

@functools.cache
def get_settings():
    return dict(SETTINGS)

def compute_flow(depth):
    return depth / get_settings()["roughness"]
PYTHON
[ -z "${CONTROL:-}" ] || sed -i 's/dict(SETTINGS)/SETTINGS/' channel.py
cat > script.py <<'PYTHON'
import channel, metacomm

flows = []
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    for roughness in (1.0, 2.0, 4.0):
        channel.get_settings()["roughness"] = roughness
        flows += pool.map(channel.compute_flow, [8.0])
print(flows)
PYTHON
run_script
report_script_outcome "[8.0, 4.0, 2.0]" "flows by roughness"
