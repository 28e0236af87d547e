#!/bin/bash
# A script changes an attribute of a base class between calls of a Pool. The function names only the derived class.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 sets the attribute in the derived class.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys

class Channel:
    roughness = 1.0

class MainChannel(Channel):
    def compute_flow(self, depth):
        return depth / self.roughness

def simulate(depth):
    return MainChannel().compute_flow(depth)

flows = []
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    for roughness in (1.0, 2.0, 4.0):
        (MainChannel if sys.argv[1] == "1" else Channel).roughness = roughness
        flows.append(pool.map(simulate, [8.0, 16.0]))
print(flows)
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[[8.0, 16.0], [4.0, 8.0], [2.0, 4.0]]" "flows by roughness"
