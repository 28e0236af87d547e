#!/bin/bash
# A module has an object CLAY, which is also the default of a dataclass's field. The script changes nothing. The model tests
# `cell.soil is CLAY`, which matters only for an item that the script does not repeat.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 passes CLAY explicitly.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import dataclasses

@dataclasses.dataclass(frozen=True)
class Soil:
    capacity: int

CLAY = Soil(25)

@dataclasses.dataclass
class Cell:
    rain: int
    soil: Soil = CLAY

def simulate(rain):
    cell = Cell(rain)
    return min(cell.rain, cell.soil.capacity) if cell.soil is CLAY else cell.rain
PYTHON
[ -z "${CONTROL:-}" ] || sed -i 's/Cell(rain)/Cell(rain, CLAY)/' model.py
cat > script.py <<'PYTHON'
import metacomm, model

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    print(pool.map(model.simulate, [10, 30]))
PYTHON
run_script
report_script_outcome "[10, 25]" "results on clay"
