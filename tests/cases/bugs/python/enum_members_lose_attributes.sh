#!/bin/bash
# The script defines an Enum whose __init__ gives each member a conductivity, and the function reads it.
# Expected: the values of a serial loop.
# CONTROL=1 reads the member's value.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import enum, metacomm, sys

IS_CONTROL = sys.argv[1] == "1"

class Soil(enum.Enum):
    CLAY = 0.5, 1.0
    SAND = 0.4, 50.0

    def __init__(self, porosity, conductivity):
        self.porosity, self.conductivity = porosity, conductivity

def get_conductivity(soil):
    return Soil[soil].value[1] if IS_CONTROL else Soil[soil].conductivity

results = metacomm.map(get_conductivity, {"soil": ["CLAY", "SAND"]}, output="out", workers=1, progress=False)
print(results["value"][:].tolist())
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "[1.0, 50.0]" "a function that uses an Enum"
