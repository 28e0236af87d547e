#!/bin/bash
# The script registers an implementation with a module's functools.singledispatch function. The first row does not show it.
# Expected: a refusal by name, and with the declaration [0, 5, 2.5], as in a serial loop.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools
@functools.singledispatch
def get_scale(rain):
    return 1
@get_scale.register
def _(rain: float):
    return 2
def simulate(rain):
    return rain * get_scale(rain)
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model
@model.get_scale.register
def get_integer_scale(rain: int):
    return 5
with metacomm.Pool(send=["model.get_scale.registry"], workers=1, output="out") as pool:
    print([pool.submit(model.simulate, rain).result() for rain in (0, 1, 1.25)])
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
require_refusal_before_launch
# shellcheck disable=SC2119
run_script
report_script_acceptance "[0, 5, 2.5]" "a registered implementation"
