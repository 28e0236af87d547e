#!/bin/bash
# The function has a decorator with an attribute, and the script also imports the lab's own package of 20,000 lines, which the function does
# not use. list_script_sources now parses and analyses that package, so each run of the script starts seconds later
# (over 40 s with 100,000 such lines).
# Expected: the first call takes less than twice the processor time that it takes without that import, plus 2 s.
# CONTROL=1 leaves out the decorator.
source "$(dirname "$0")/../../lib/python.sh"

mkdir plots
python3 - <<'PYTHON'
import pathlib
body = "    axes.limits[index] = max(values[index] * 2 + 1, axes.get_limit(values, index, scale=1.5))\n" * 9
for module in range(10):
    text = "".join(f"def plot_{module}_{index}(axes, values, index):\n{body}" for index in range(200))
    pathlib.Path(f"plots/figure_{module}.py").write_text(text)
pathlib.Path("plots/__init__.py").write_text("".join(f"from . import figure_{module}\n" for module in range(10)))
PYTHON
decorator=@scale_result
[ "${CONTROL:-0}" != 1 ] || decorator=
cat > model.py <<PYTHON
import functools
def scale_result(function):
    @functools.wraps(function)
    def call(rain):
        return call.scale * function(rain)
    call.scale = 1
    return call
$decorator
def simulate(rain):
    return 2 * rain
PYTHON
# measure_first_call MODULE writes the milliseconds to ./stdout.
measure_first_call() {
  cat > script.py <<PYTHON
import time, metacomm, model, $1
with metacomm.Pool(output="out_$1", workers=1) as pool:
    start_time = time.process_time()
    pool.map(model.simulate, [1])
    print(int(1000 * (time.process_time() - start_time)))
PYTHON
  # shellcheck disable=SC2119 # The script has no arguments.
  run_script
  require_success script.py
}
measure_first_call json
reference_ms=$(cat stdout)
measure_first_call plots
(($(cat stdout) < 2 * reference_ms + 2000)) && report_pass "$(cat stdout) ms, and $reference_ms ms without the import"
report_failure "$(cat stdout) ms, but $reference_ms ms without the import"
