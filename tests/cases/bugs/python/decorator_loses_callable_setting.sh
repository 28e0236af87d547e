#!/bin/bash
# A class-based decorator has an attribute that is a function. The script replaces it, which affects only the second row.
# Expected: [1, 1], as in a serial loop.
# Without the option send, the call is refused.
# CONTROL=1 has that function in the source of the module already.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools

class Aggregated:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.reduction = max

    def __call__(self, rain):
        return self.reduction(self.__wrapped__(rain))

@Aggregated
def compute_depth(rain):
    return [1, rain]

def simulate(rain):
    return compute_depth(rain)
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model

model.compute_depth.reduction = min
print(metacomm.map(model.simulate, {"rain": [1, 2]}, send=["model.compute_depth.reduction"], output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
[ "${CONTROL:-0}" = 0 ] || sed -i s/max/min/ model.py
require_refusal_before_launch
run_script
report_script_acceptance "[1, 1]" "units with a changed reduction"
