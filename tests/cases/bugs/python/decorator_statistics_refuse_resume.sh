#!/bin/bash
# A decorator adds up run times through a helper function. The script calls the model once before metacomm.map, and is run
# twice, unchanged.
# Expected: the second run returns the saved values.
# Without the option per_process, the call is refused.
# CONTROL=1 omits the call in the script.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools, time

def record_duration(statistics, seconds):
    statistics["seconds"] += seconds

def measure_time(function):
    statistics = {"seconds": 0}

    @functools.wraps(function)
    def call_function(rain):
        start_time = time.perf_counter()
        result = function(rain)
        record_duration(statistics, time.perf_counter() - start_time)
        return result
    call_function.statistics = statistics
    return call_function

@measure_time
def simulate(rain):
    time.sleep(0.05)
    return 2 * rain
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, sys

if sys.argv[1] == "0":
    model.simulate(1)
print(metacomm.map(model.simulate, {"rain": [1, 2]}, per_process=["model.simulate.statistics"], output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
require_refusal_before_launch "${CONTROL:-0}"
run_script "${CONTROL:-0}"
require_success "the first run"
run_script "${CONTROL:-0}"
report_script_acceptance "[2, 4]" "the resume of an unchanged script"
