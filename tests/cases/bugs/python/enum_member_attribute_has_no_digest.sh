#!/bin/bash
# The members of a script's Enum have an attribute besides their value, as in the recipes of Python's enum HOWTO. The
# user edits one member's attribute in the script, and repeats it.
# Expected: a refusal, or the results of the edited script.
# CONTROL=1 makes the attribute a part of the value.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import enum, metacomm, sys

IS_CONTROL = sys.argv[1] == "1"

class Soil(enum.Enum):
    CLAY = 1, 0.5
    SAND = 2, 8.0

    def __new__(cls, code, conductivity=None):
        member = object.__new__(cls)
        member._value_ = (code, conductivity) if IS_CONTROL and conductivity else code
        member.conductivity = conductivity
        return member

def simulate(soil):
    return 2 * Soil[soil].conductivity

results = metacomm.map(simulate, {"soil": ["CLAY", "SAND"]}, output="out", workers=1, progress=False)
print(results["value"][:].tolist())
PYTHON
run_script "${CONTROL:-0}"
require_success "the first run"
sed -i 's/SAND = 2, 8.0/SAND = 2, 9.0/' script.py
run_script "${CONTROL:-0}"
report_script_outcome "[1.0, 18.0]" "after the edit of Soil.SAND"
