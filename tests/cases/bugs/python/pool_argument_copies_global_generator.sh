#!/bin/bash
# The items of Pool.map refer to the generator behind numpy.random, as every frozen distribution of scipy.stats does.
# Expected: 4 different samples, as in a serial loop, or a refusal.
# CONTROL=1 reaches the same object through a global variable.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import functools, metacomm, numpy

draw_rain = functools.partial(numpy.random.normal, 30, 5)

def simulate(draw_rain):
    return draw_rain()

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    print(len(set(pool.map(simulate, [draw_rain] * 4))))
PYTHON
[ -z "${CONTROL:-}" ] || sed -i 's/def simulate(draw_rain)/def simulate(item)/' script.py
run_script
report_script_outcome 4 "the number of different samples"
