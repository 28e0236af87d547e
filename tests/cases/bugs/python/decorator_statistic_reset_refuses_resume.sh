#!/bin/bash
# A decorator records the duration of the fastest call. The script resets it to math.inf after a warm-up, and times one call.
# The measured duration now travels as a setting, since math.inf is not a literal. So the unchanged script cannot resume.
# Expected: the second run returns the saved results.
# Without the option per_process, the call is refused.
# CONTROL=1 resets it to the literal 1e9.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools, time
def measure_time(function):
    @functools.wraps(function)
    def call(rain):
        start_time = time.perf_counter()
        result = function(rain)
        call.min_seconds = min(call.min_seconds, time.perf_counter() - start_time)
        return result
    call.min_seconds = float("inf")
    return call
@measure_time
def simulate(rain):
    time.sleep(0.01)
    return 2 * rain
PYTHON
initial_value=math.inf
[ "${CONTROL:-0}" != 1 ] || initial_value=1e9
cat > script.py <<PYTHON
import math, metacomm, model
if __name__ == "__main__":
    model.simulate(0)
    model.simulate.min_seconds = $initial_value
    model.simulate(1)
    print(*metacomm.map(model.simulate, {"rain": [1, 2]}, per_process=["model.simulate.min_seconds"], output="out", workers=1)["value"][:].tolist())
PYTHON
require_refusal_before_launch
# shellcheck disable=SC2119 # The script has no arguments.
run_script
require_success "the first run"
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_acceptance "2 4" "the resume of an unchanged script"
