#!/bin/bash
# In each of 3 cycles, one call of a Pool adds a file to observations/, and the calls that follow sum all its files through
# functools.cache. The script clears that cache after each new file, so a serial loop is correct. Workers check only the
# files that they have read, not the directories that they have listed, and return the sums of the first cycle.
# Expected: the minima 1 3 6, or a refusal before the script gets a wrong value.
# CONTROL=1 also rewrites the earlier files.
source "$(dirname "$0")/../../lib/python.sh"

mkdir observations
cat > model.py <<'PYTHON'
import functools, pathlib, time
def write_observations(days):
    for day in days:
        pathlib.Path(f"observations/{day}.txt").write_text(str(day))
@functools.cache
def load_total_rain():
    return sum(int(path.read_text()) for path in pathlib.Path("observations").glob("*.txt"))
def simulate_member(factor):
    time.sleep(0.05)
    return factor * load_total_rain()
PYTHON
cat > script.py <<PYTHON
import metacomm
from model import load_total_rain, simulate_member, write_observations
if __name__ == "__main__":
    with metacomm.Pool(workers=3, output="out") as pool:
        for cycle in (1, 2, 3):
            pool.submit(write_observations, list(range(1 if ${CONTROL:-0} else cycle, cycle + 1))).result()
            load_total_rain.cache_clear()
            print(min(pool.map(simulate_member, [1] * 30)), flush=True)
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
minima=$(xargs < stdout)
[[ "1 3 6" == "$minima"* ]] || report_failure "exit status $exit_status; expected the minima 1 3 6, got $minima"
is_script_refused && report_pass "refused: $(get_exception_line)"
require_success "script.py"
report_pass "the values equal those of a serial loop"
