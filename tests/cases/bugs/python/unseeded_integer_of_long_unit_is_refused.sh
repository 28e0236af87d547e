#!/bin/bash
# A Monte Carlo model of 5 s returns whether a levee fails, and has no seed. To make the draws certain, it fails in the
# workers' executions, holds in the first three of the script's own process, and fails in the later ones.
# Expected: the results, and no refusal.
# CONTROL=1 has units of 0.1 s.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > levee.py <<PYTHON
import multiprocessing, time

def count_script_draws():
    # The children of the script's process share this counter, and the workers lack it.
    time.script_draws = multiprocessing.Semaphore(3)

def has_failed(flow):
    time.sleep($(is_control && echo 0.1 || echo 5))
    return int(not (hasattr(time, "script_draws") and time.script_draws.acquire(False)))
PYTHON
cat > script.py <<'PYTHON'
import levee, metacomm

levee.count_script_draws()
print(metacomm.map(levee.has_failed, {"flow": [1, 2]}, output="out", workers=2, progress=False)["value"][:].tolist())
PYTHON
run_script
report_script_acceptance "[1, 1]" "an unseeded model"
