#!/bin/bash
# A script loads each scenario's settings.py with importlib.util.spec_from_file_location, and calls a Pool.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 registers each module in sys.modules.
source "$(dirname "$0")/../../lib/python.sh"

mkdir wet dry
echo 'RAIN_SCALE = 2.0' > wet/settings.py
echo 'RAIN_SCALE = 0.5' > dry/settings.py
cat > script.py <<'PYTHON'
import importlib.util, metacomm, sys

def load_settings(scenario):
    specification = importlib.util.spec_from_file_location("settings", f"{scenario}/settings.py")
    module = importlib.util.module_from_spec(specification)
    if sys.argv[1] == "1":
        sys.modules["settings"] = module
    specification.loader.exec_module(module)
    return module

def simulate(rain):
    return rain * settings.RAIN_SCALE

runoffs = []
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    for scenario in ("wet", "dry"):
        settings = load_settings(scenario)
        runoffs += pool.map(simulate, [10.0])
print(runoffs)
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[20.0, 5.0]" "runoffs of the scenarios wet and dry"
