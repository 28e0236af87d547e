#!/bin/bash
# A module reads a data file through a memoizing decorator of its own. The script calls that reader to build the table.
# The user corrects a value in the file, and repeats the script.
# Expected: a refusal, or the results of the corrected file.
# Without the option per_process, the call is refused.
# CONTROL=1 builds the table without the reader.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools, pathlib

def memoize(function):
    cache = {}

    @functools.wraps(function)
    def wrapper(*arguments):
        if arguments not in cache:
            cache[arguments] = function(*arguments)
        return cache[arguments]

    return wrapper

@memoize
def read_rain():
    return [float(word) for word in pathlib.Path("rain.txt").read_text().split()]

def simulate(storm):
    return 2 * read_rain()[storm]
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, sys

storm_count = 3 if sys.argv[1] == "1" else len(model.read_rain())
results = metacomm.map(model.simulate, {"storm": range(storm_count)}, per_process=["model.read_rain.cache"], output="out", workers=1, progress=False)
print(results["value"][:].tolist())
PYTHON
echo 10 20 30 > rain.txt
require_refusal_before_launch "${CONTROL:-0}"
run_script "${CONTROL:-0}"
require_success "the first run"
echo 10 20 35.5 > rain.txt
run_script "${CONTROL:-0}"
report_script_outcome "[20.0, 40.0, 71.0]" "after the edit of rain.txt"
