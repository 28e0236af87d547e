#!/bin/bash
# Each round of a Python calibration has two calls of Pool.map: the first simulates, and writes one file per member; the
# second scores each member's file. The calls do not overlap, and the next round uses the same file names.
# Expected: the scores of a serial loop, as from release 0.3.0.
# CONTROL=1 puts the round into the file names.
source "$(dirname "$0")/../../lib/serial.sh"

cat > script.py <<'PYTHON'
import os
from pathlib import Path
import metacomm

def simulate_member(task):
    path, flow = task
    return Path(path).write_text(str(flow))

def score_member(path):
    return int(Path(path).read_text())

if __name__ == "__main__":
    scores = []
    with metacomm.Pool(workers=2, output="out") as pool:
        for round_number in (1, 2, 3):
            suffix = f"_{round_number}" if os.environ.get("CONTROL") else ""
            paths = [os.path.abspath(f"flow_{member}{suffix}.txt") for member in range(4)]
            pool.map(simulate_member, [(path, member * round_number) for member, path in enumerate(paths)])
            scores.append(int(sum(pool.map(score_member, paths))))
    print(*scores)
PYTHON
run_script
report_script_acceptance "6 12 18" "a calibration with two stages"
