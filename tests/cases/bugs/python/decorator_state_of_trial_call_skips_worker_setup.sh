#!/bin/bash
# A decorator configures a library once in each process, and records that in an attribute. The script resets that attribute
# with an enumerator, and makes a trial call. Any value other than a literal counts as the script's, also after a call has
# replaced it. So workers receive READY, skip the set-up, and return other numbers than the script's own call.
# Expected: 0.333 0.667, as in a serial loop.
# Without the option per_process, the call is refused.
# CONTROL=1 leaves out the reset. DIGITS=1 makes the difference exceed result_tolerance, which gives a false refusal.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<PYTHON
import decimal, enum, functools
class Stage(enum.Enum):
    NEW, READY = 0, 1
def configure_once(function):
    @functools.wraps(function)
    def call(rain):
        if call.stage is Stage.NEW:
            decimal.getcontext().prec = ${DIGITS:-3}
            call.stage = Stage.READY
        return function(rain)
    call.stage = Stage.NEW
    return call
@configure_once
def simulate(rain):
    return float(decimal.Decimal(int(rain)) / 3)
PYTHON
statement='model.simulate.stage = model.Stage.NEW'
[ "${CONTROL:-0}" != 1 ] || statement=pass
cat > script.py <<PYTHON
import pathlib, metacomm, model
if __name__ == "__main__":
    $statement
    pathlib.Path("expected").write_text(f"{model.simulate(1)} {model.simulate(2)}")
    print(*metacomm.map(model.simulate, {"rain": [1, 2]}, per_process=["model.simulate.stage"], output="out", workers=1)["value"][:].tolist())
PYTHON
require_refusal_before_launch
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_acceptance "$(cat expected)" "a function with a set-up in its decorator"
