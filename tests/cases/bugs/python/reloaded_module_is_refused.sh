#!/bin/bash
# In one session, a Pool's function imports the user's module in its body. The user edits the module, imports and
# reloads it, and calls the Pool again.
# Expected: the result of the edited module.
# CONTROL=1 imports the module before the first call.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import importlib, metacomm, pathlib, sys

sys.dont_write_bytecode = True
pathlib.Path("model.py").write_text("def run_model(rain):\n    return rain\n")
if sys.argv[1] == "1":
    import model

def simulate(rain):
    import model
    return model.run_model(rain)

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    runoffs = pool.map(simulate, [1.0])
    pathlib.Path("model.py").write_text("def run_model(rain):\n    return 20 * rain\n")
    import model
    importlib.reload(model)
    try:
        runoffs += pool.map(simulate, [1.0])
    except ImportError:
        runoffs.append("ImportError")
print(runoffs)
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "[1.0, 20.0]" "runoffs before and after the reload"
