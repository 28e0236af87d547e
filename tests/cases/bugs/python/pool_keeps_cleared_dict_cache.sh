#!/bin/bash
# In each of 3 cycles, the script adds a file to a directory whose sum a module caches in a dict. It then calls the
# dict's clear. Its own dict is always empty, so it sends no change, and the worker keeps the first sum. The script's
# check repeats only a call's first row, whose factor is 0.
# Expected: 1 3 6, as in a serial loop, or a refusal before the script gets a wrong value.
# CONTROL=1 uses functools.cache, and looks up its cache_clear in each cycle.
source "$(dirname "$0")/../../lib/python.sh"

function_name=${FUNCTION_NAME:-load_from_dict}
statement=${CLEAR_STATEMENT:-model.totals.clear()}
[ "${CONTROL:-0}" = 0 ] || function_name=load_from_cache statement='model.load_from_cache.cache_clear()'
mkdir observations
cat > model.py <<PYTHON
import functools, pathlib
totals = {}
def write_observation(day):
    pathlib.Path(f"observations/{day}.txt").write_text(str(day))
def read_total(directory):
    return sum(int(path.read_text()) for path in pathlib.Path(directory).glob("*.txt"))
def load_from_dict(directory):
    if directory not in totals:
        totals[directory] = read_total(directory)
    return totals[directory]
@functools.cache
def load_from_cache(directory):
    return read_total(directory)
def simulate_member(factor):
    return factor * $function_name("observations")
PYTHON
cat > script.py <<PYTHON
import metacomm, model
clear_cache = model.load_from_cache.cache_clear
with metacomm.Pool(workers=1, output="out") as pool:
    for cycle in (1, 2, 3):
        model.write_observation(cycle)
        $statement
        print(pool.map(model.simulate_member, [0, 1])[1], flush=True)
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
totals=$(xargs < stdout)
[[ "1 3 6" == "$totals"* ]] || report_failure "exit status $exit_status; expected 1 3 6, got $totals"
is_script_refused && report_pass "refused: $(get_exception_line)"
require_success "script.py"
report_pass "the values equal those of a serial loop"
