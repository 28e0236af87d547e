#!/bin/bash
# The script clears a cache before each generation, so a serial loop is correct. The cache is a plain dict in an attribute of a
# module-level object, and only workers fill it. They keep the spin-up of the first generation.
# Promise: P12, and the brief's "finishes correctly".
# Expected: the minima of a serial loop, or a refusal before the script gets a wrong value.
# Cause: CacheWatcher.check_caches in python/metacomm/_function/cleared_caches.py marks only dicts that are variables themselves.
# CONTROL=1 also changes a module variable.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import time
class Model: pass
basin = Model(); basin.cache = {}
generation = 0
def get_spin_up(roughness):
    return basin.cache.setdefault("storage", 10 * roughness) + 0 * generation
def simulate_member(roughness):
    time.sleep(0.05)
    return get_spin_up(roughness)
PYTHON
cat > script.py <<PYTHON
import metacomm, model
if __name__ == "__main__":
    with metacomm.Pool(workers=3, output="out", progress=False) as pool:
        for roughness in [1] * 8 + [2, 3]:
            model.basin.cache.clear()
            model.generation = roughness * ${CONTROL:-0}
            print(min(pool.map(model.simulate_member, [roughness] * 30)), flush=True)
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
expected_minima="10 10 10 10 10 10 10 10 20 30"
minima=$(xargs < stdout)
[[ "$expected_minima" == "$minima"* ]] || report_failure "exit status $exit_status; expected the minima $expected_minima, got $minima"
is_script_refused && report_pass "refused: $(get_exception_line)"
require_success "script.py"
report_pass "the values equal those of a serial loop"
