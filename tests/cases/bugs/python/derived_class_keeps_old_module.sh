#!/bin/bash
# The script derives a class from one of the user's module, and changes a variable of that module between calls of a
# Pool. An inherited method reads the variable.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 uses the module's class itself.
source "$(dirname "$0")/../../lib/python.sh"

cat > channel.py <<'PYTHON'
ROUGHNESS = 1.0

class Channel:
    def compute_flow(self, depth):
        return depth / ROUGHNESS
PYTHON
cat > script.py <<'PYTHON'
import channel, metacomm, sys

class MainChannel(channel.Channel):
    pass

CHANNEL_TYPE = channel.Channel if sys.argv[1] == "1" else MainChannel

def simulate(depth):
    return CHANNEL_TYPE().compute_flow(depth)

flows = []
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    for roughness in (1.0, 2.0, 4.0):
        channel.ROUGHNESS = roughness
        flows += pool.map(simulate, [8.0])
print(flows)
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[8.0, 4.0, 2.0]" "flows by roughness"
