#!/bin/bash
# A module constant is a default of namedtuple(...), which is the base of a class with methods.
# Expected: [10, 25], as in a serial loop, or a refusal.
# CONTROL=1 passes the constant explicitly.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import collections

class Soil:
    def __init__(self, capacity):
        self.capacity = capacity

CLAY = Soil(25)

class Cell(collections.namedtuple("CellFields", "rain soil", defaults=[CLAY])):
    def compute_runoff(self):
        return self.soil.capacity if self.rain > 1 and self.soil is CLAY else 10 * self.rain

def simulate(rain):
    return Cell(rain).compute_runoff()
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model


print(metacomm.map(model.simulate, {"rain": [1, 2]}, output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
[ "${CONTROL:-0}" = 0 ] || sed -i "s/Cell(rain)/Cell(rain, CLAY)/" model.py
run_script
report_script_outcome "[10, 25]" "units with the default soil"
