#!/bin/bash
# A class of the user's module keeps a setting in a private attribute, __roughness, which a class method sets. The
# script sets it between calls of a Pool, beginning with its default value.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 names the attribute _roughness.
source "$(dirname "$0")/../../lib/python.sh"

cat > channel.py <<'PYTHON'
class Channel:
    __roughness = 1.0

    @classmethod
    def set_roughness(cls, roughness):
        cls.__roughness = roughness

    def compute_flow(self, depth):
        return depth / self.__roughness
PYTHON
[ -z "${CONTROL:-}" ] || sed -i s/__roughness/_roughness/ channel.py
cat > script.py <<'PYTHON'
import metacomm
from channel import Channel

def simulate(depth):
    return Channel().compute_flow(depth)

flows = []
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    for roughness in (1.0, 2.0, 4.0):
        Channel.set_roughness(roughness)
        flows += pool.map(simulate, [8.0])
print(flows)
PYTHON
run_script
report_script_outcome "[8.0, 4.0, 2.0]" "flows by roughness"
