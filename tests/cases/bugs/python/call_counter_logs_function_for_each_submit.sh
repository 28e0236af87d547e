#!/bin/bash
# A module has a grid of 1 MB, and a helper with a decorator that counts its calls. The Pool's function uses both, and
# the script calls the helper before each of 40 submissions.
# Expected: an output directory of a few MB.
# Without the option per_process, the call is refused.
# CONTROL=1 calls the helper for all items before the first submission.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools, numpy

ELEVATIONS = numpy.random.default_rng(1).random(131072)

def count_calls(function):
    call_count = 0

    @functools.wraps(function)
    def wrapper(*arguments):
        nonlocal call_count
        call_count += 1
        return function(*arguments)

    return wrapper

@count_calls
def is_valid(cell):
    return cell >= 0

def simulate(cell):
    return int(is_valid(cell) and ELEVATIONS[cell] < 1)
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, sys

cells = filter(model.is_valid, range(40))
with metacomm.Pool(per_process=["model.is_valid.call_count"], output="out", workers=2, progress=False) as pool:
    futures = [pool.submit(model.simulate, cell) for cell in (list(cells) if sys.argv[1] == "1" else cells)]
    assert sum(future.result() for future in futures) == 40
PYTHON
require_refusal_before_launch "${CONTROL:-0}"
run_script "${CONTROL:-0}"
require_success "script.py"
size_mb=$(du -sm out | cut -f 1)
((size_mb <= 10)) && report_pass "the output directory has $size_mb MB"
report_failure "the output directory has $size_mb MB for 40 integers; expected at most 10 MB"
