#!/bin/bash
# A class decorator adds up its function's run time in __exit__. The script resets that total, computes a baseline
# itself and calls metacomm.map. The total is taken for a setting, so the unchanged script is refused when it is run again.
# Expected: the second run resumes, and prints [2, 4].
# Without the option per_process, the call is refused.
# CONTROL=1 does not reset the total.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools, time

class Timer:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.function, self.total_seconds = function, 0.0

    def __enter__(self):
        self.start_time = time.perf_counter()

    def __exit__(self, *exception):
        self.total_seconds += time.perf_counter() - self.start_time

    def __call__(self, *arguments):
        with self:
            return self.function(*arguments)

    def reset_total(self):
        self.total_seconds = 0.0

@Timer
def route_flow(rain):
    return 2 * rain

def simulate(rain):
    return route_flow(rain)
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model

model.route_flow.reset_total()
baseline = model.simulate(1)
print(metacomm.map(model.simulate, {"rain": [1, 2]}, per_process=["model.route_flow.start_time", "model.route_flow.total_seconds"], output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
[ "${CONTROL:-0}" != 1 ] || sed -i /reset_total/d script.py
require_refusal_before_launch
timeout -k 5 $hang_timeout python3 script.py > stdout 2> stderr || report_setup_error "the first run failed: $(tail -n 1 stderr)"
timeout -k 5 $hang_timeout python3 script.py > stdout 2> stderr || report_failure "the resume failed: $(tail -n 1 stderr)"
[ "$(cat stdout)" = "[2, 4]" ] && report_pass "the script has resumed"
report_failure "the resume printed $(cat stdout); expected [2, 4]"
