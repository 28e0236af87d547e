#!/bin/bash
# A module samples its table with a global `rng`. Its model follows the documentation: it seeds a local `rng` from its row.
# Expected: the values of a serial loop.
# CONTROL=1 gives the local variable another name.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import numpy

rng = numpy.random.default_rng(1)
table = {"seed": rng.integers(1000, size=2)}

def simulate(seed):
    rng = numpy.random.default_rng(seed)
    return rng.random()
PYTHON
[ -z "${CONTROL:-}" ] || sed -i '/^    /s/\brng\b/generator/' model.py
cat > script.py <<'PYTHON'
import metacomm, model

results = metacomm.map(model.simulate, model.table, output="out", workers=1, progress=False)
print(results["value"][:].tolist() == list(map(model.simulate, model.table["seed"])))
PYTHON
run_script
grep -q 'SequenceStateError: ' stderr && report_failure "a local generator is refused: $(get_exception_line)"
report_script_acceptance True "a local generator"
