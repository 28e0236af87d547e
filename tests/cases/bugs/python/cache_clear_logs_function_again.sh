#!/bin/bash
# A calibration's function uses a module's array of 4 MB, and a cached function that the script clears in each of 20
# generations. Each cache_clear puts a new random id into the function's package, so the array is logged again, and sent to
# every site again, in each generation.
# Expected: the output directory has under 20 MB.
# CONTROL=1 leaves out cache_clear.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools, numpy
TERRAIN = numpy.random.default_rng(1).random(500_000)
@functools.cache
def load_factor():
    return 2
def simulate(index):
    return float(TERRAIN[index]) * load_factor()
PYTHON
cat > script.py <<PYTHON
import metacomm, model
if __name__ == "__main__":
    with metacomm.Pool(output="out", workers=2) as pool:
        for generation in range(20):
            if not ${CONTROL:-0}:
                model.load_factor.cache_clear()
            pool.map(model.simulate, [generation, generation + 1])
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
require_success script.py
megabyte_count=$(du -sm out | cut -f 1)
((megabyte_count < 20)) && report_pass "the output directory has $megabyte_count MB"
report_failure "the output directory has $megabyte_count MB for an array of 4 MB"
