#!/bin/bash
# Arguments of Pool.submit are an instance of a nested class, a static method and a function with functools.cache, all
# defined in the script.
# Expected: the results of a ProcessPoolExecutor.
# CONTROL=1 lets the function name Model and compute_area, so that they travel with it.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import dataclasses, functools, metacomm, sys

class Model:
    @dataclasses.dataclass
    class Rating:
        scale: float

        def __call__(self, depth):
            return self.scale * depth

    @staticmethod
    def compute_flow(depth):
        return 3 * depth

def compute_area(depth):
    return 4 * depth

if sys.argv[1] != "1":
    compute_area = functools.cache(compute_area)

def apply_curve(curve, depth):
    return curve(depth)

def apply_known_curve(curve, depth):
    return Model and compute_area and curve(depth)

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    function = apply_known_curve if sys.argv[1] == "1" else apply_curve
    futures = [pool.submit(function, curve, 1.0) for curve in (Model.Rating(2.0), Model.compute_flow, compute_area)]
print([type(future.exception()).__name__ if future.exception() else future.result() for future in futures])
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "[2.0, 3.0, 4.0]" "the results of three calls"
