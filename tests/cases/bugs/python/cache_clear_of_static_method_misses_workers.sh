#!/bin/bash
# As in python/pool_keeps_cache_of_directory_listing.sh, the script adds a file in each of 3 cycles, and calls cache_clear.
# Here the cached function is a static method. It is not among the cached functions that FunctionCache watches, so workers
# keep the sums of earlier cycles. KIND=classmethod fails likewise.
# Expected: the minima 1 3 6, or a refusal before the script gets a wrong value.
# CONTROL=1 leaves out @staticmethod, which a call through the class does not need.
source "$(dirname "$0")/../../lib/python.sh"

decorator=@${KIND:-staticmethod}
[ "${CONTROL:-0}" != 1 ] || decorator=
mkdir observations
cat > model.py <<PYTHON
import functools, pathlib, time
def write_observation(day):
    pathlib.Path(f"observations/{day}.txt").write_text(str(day))
class Gauges:
    $decorator
    @functools.cache
    def load_total_rain(*arguments):
        return sum(int(path.read_text()) for path in pathlib.Path("observations").glob("*.txt"))
def simulate_member(factor):
    time.sleep(0.05)
    return factor * Gauges.load_total_rain()
PYTHON
cat > script.py <<'PYTHON'
import metacomm
from model import Gauges, simulate_member, write_observation
if __name__ == "__main__":
    with metacomm.Pool(workers=3, output="out") as pool:
        for cycle in (1, 2, 3):
            pool.submit(write_observation, cycle).result()
            Gauges.load_total_rain.cache_clear()
            print(min(pool.map(simulate_member, [1] * 30)), flush=True)
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
minima=$(xargs < stdout)
[[ "1 3 6" == "$minima"* ]] || report_failure "exit status $exit_status; expected the minima 1 3 6, got $minima"
is_script_refused && report_pass "refused: $(get_exception_line)"
require_success "script.py"
report_pass "the values equal those of a serial loop"
