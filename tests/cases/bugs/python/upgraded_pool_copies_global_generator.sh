#!/bin/bash
# A Pool that release 0.3.0 began is resumed. The items of a further call refer to the generator behind numpy.random, as
# the frozen distributions of scipy.stats do.
# Expected: 4 different samples, or a refusal.
# CONTROL=1 begins the run with this release.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, model, numpy

def draw_sample(item):
    return item["generator"].random()

# The stored run has the digest of another machine's interpreter.
with metacomm.Pool(output="pool", workers=1, progress=False, accept_changes=True) as pool:
    for function, begin in [(model.double, 0), (model.negate, 10), (model.double, 20)]:
        pool.map(function, numpy.arange(begin, begin + 4))
    print(len(set(pool.map(draw_sample, [{"generator": numpy.random.mtrand._rand}] * 4))))
PYTHON
python3 -c 'import sys; print(sys.stdin.read().split("MODULE = ")[1].split(3 * chr(34))[1], end="")' \
  < "$cases_directory/../released_runs/python_runs.py" > model.py
[ "${CONTROL:-0}" = 1 ] || tar -xf "$cases_directory/../released_runs/0.3.0/python_interrupted.tar.xz" pool ||
  report_setup_error "tar failed"
run_script
report_script_outcome 4 "the number of different samples"
