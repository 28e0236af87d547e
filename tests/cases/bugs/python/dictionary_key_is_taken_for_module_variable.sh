#!/bin/bash
# A module records its start_time at import, for the script's messages. Its model never reads that variable, but has a result
# field "start_time", and calls hasattr on its input. The script is run twice.
# Expected: the second run returns the saved results.
# CONTROL=1 uses isinstance in place of hasattr.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import time

start_time = time.time()

def simulate(rain):
    total = sum(rain) if hasattr(rain, "__len__") else rain
    return {"peak": 2 * total, "start_time": 6 / total}
PYTHON
[ -z "${CONTROL:-}" ] || sed -i 's/hasattr(rain, "__len__")/isinstance(rain, list)/' model.py
cat > script.py <<'PYTHON'
import metacomm, model

print(metacomm.map(model.simulate, {"rain": [1, 2]}, output="out", workers=1, progress=False)["peak"][:].tolist())
PYTHON
run_script
require_success "the first run"
run_script
report_script_acceptance "[2, 4]" "the unchanged script"
