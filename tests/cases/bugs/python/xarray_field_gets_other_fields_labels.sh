#!/bin/bash
# A function returns two DataArrays by time and station. `flow` is at the stations named A and B, and `stage` at B and
# C. Both have the names in the coordinate `name`. The user reads dataset["stage"]["name"] from to_xarray() or from the
# NetCDF export.
# Expected: B and C, or no coordinate `name` on `stage`.
# CONTROL=1 gives `stage` a dimension of another name.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import os

import metacomm
import xarray

STAGE_DIMENSION = "gauge" if os.environ.get("CONTROL") == "1" else "station"


def simulate(rain):
    return {
        "flow": xarray.DataArray([[1.0, 2.0]], {"name": ("station", ["A", "B"])}, ["time", "station"]),
        "stage": xarray.DataArray([[20.0, 30.0]], {"name": (STAGE_DIMENSION, ["B", "C"])}, ["time", STAGE_DIMENSION]),
    }


if __name__ == "__main__":
    stage = metacomm.map(simulate, {"rain": [1]}, output="out", workers=1, progress=False).to_xarray()["stage"]
    name = "name" if "name" in stage.coords else next(name for name in stage.coords if "name" in name)
    print(*stage[name].values.ravel())
PYTHON
run_script
report_script_outcome "B C" "the station names of stage"
