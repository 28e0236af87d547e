#!/bin/bash
# A function tests an optional setting with hasattr(importlib.import_module("model"), "has_snow"). The script sets it, which
# affects only the second row.
# Expected: [1, 20], as in a serial loop, or a refusal.
# CONTROL=1 takes the module from sys.modules.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import importlib, sys

def simulate(rain):
    return 10 * rain if rain > 1 and hasattr(importlib.import_module("model"), "has_snow") else rain
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model

model.has_snow = True
print(metacomm.map(model.simulate, {"rain": [1, 2]}, output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
[ "${CONTROL:-0}" = 0 ] || sed -i "s/importlib.import_module(.model.)/sys.modules[__name__]/" model.py
run_script
report_script_outcome "[1, 20]" "units with an optional setting"
