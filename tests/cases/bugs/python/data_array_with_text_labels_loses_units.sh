#!/bin/bash
# A function of metacomm.map returns a DataArray of stages by gauge name, or by descending level, with attrs["units"]. The
# units are dropped. So members in feet and in metres are saved and averaged together, without an error or a warning.
# With ascending numbers as labels, the units are kept and the differing member fails.
# Breaks P2 (a DataArray is stored "with its dimension names, coordinates and units") and SU11 (different units are refused).
# Expected: each field has the units "m", and no summary combines feet with metres.
# Cause: convert_labelled_values (python/metacomm/_labels.py) splits a DataArray of one dimension through to_series(),
# which drops its attributes.
# CONTROL=1 labels the gauges 1 and 2.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import sys, warnings
import metacomm, xarray

def simulate(stage, units, labels):
    return {"stage": xarray.DataArray([stage, stage], dims="gauge", coords={"gauge": labels}, attrs={"units": units})}

if __name__ == "__main__":
    warnings.simplefilter("ignore")
    labels = [1, 2] if sys.argv[1] == "1" else ["Dover", "Guthrie"]
    table = {"stage": [3.048, 10.0], "units": ["m", "ft"], "labels": [labels, labels]}
    try:
        results = metacomm.map(simulate, table, output="out", workers=1, progress=False)
    except metacomm.UnitsFailedError as error:
        results = error.results
    name = next(iter(results))
    if results.saved_count == 1:
        sys.exit(0 if results[name].units else print(f"{name} has no units"))
    try:
        print(f"the mean of 3.048 m and 10 ft in {name} is", results.summarize(name)["mean"])
    except metacomm.RefusedError:
        pass
PYTHON
run_script "${CONTROL:-0}"
require_success "the script"
[ -s stdout ] && report_failure "$(cat stdout)"
report_pass "the units are kept"
