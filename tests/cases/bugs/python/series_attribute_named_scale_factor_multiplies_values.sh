#!/bin/bash
# A function notes the scale factor of its storm in the attrs of a pandas Series. The saved values are multiplied by it, with
# status 0. Release 0.5.0 saved them as returned, and pandas gives attrs no meaning.
# Promise: B4 (floats round-trip exactly).
# Expected: the returned values, or a refusal.
# Cause: apply_encoding (python/metacomm/_fields.py) applies CF's packing to any attrs, also to floats and to a Series.
# CONTROL=1 gives the attribute another name.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<PYTHON
import metacomm, numpy, pandas, xarray
def simulate(rain):
    flow = pandas.Series([2.0 * rain, 4.0])
    flow.attrs["storm_factor" if ${CONTROL:-0} else "scale_factor"] = 1.5
    return {"flow": flow}
if __name__ == "__main__":
    results = metacomm.map(simulate, {"rain": [1]}, output="out", workers=1, progress=False)
    print(numpy.asarray(results["flow"][0]).tolist())
PYTHON
run_script
report_script_outcome "[2.0, 4.0]" "the saved flow"
