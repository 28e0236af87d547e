#!/bin/bash
# A script rewrites forcing.txt before each call of its Pool, which is allowed. It is interrupted after 2 of 4 calls, and
# resumed with another RAIN_SCALE, which its function reads. The repeated unit differs, but the file could explain that.
# Expected: every result has one value of RAIN_SCALE, or a refusal.
# CONTROL=1 writes the file only once.
source "$(dirname "$0")/../../lib/python.sh"

echo 1 > forcing.txt
cat > script.py <<'PYTHON'
import os, pathlib, sys
import metacomm
def simulate_member(factor):
    return factor * int(pathlib.Path("forcing.txt").read_text()) * int(os.environ["RAIN_SCALE"])
if __name__ == "__main__":
    scales, rain = set(), 1
    with metacomm.Pool(workers=1, output="out", progress=False) as pool:
        for factor in (1, 2, 3, 4):
            if factor == 3 and not os.path.exists("is_resumed"):
                raise KeyboardInterrupt
            if sys.argv[1] == "0":
                rain = factor
                pathlib.Path("forcing.txt").write_text(str(rain))
            scales.update(flow // (factor * rain) for flow in pool.map(simulate_member, [factor] * 2))
    print(len(scales))
PYTHON
RAIN_SCALE=10 run_script "${CONTROL:-0}"
(($(count_saved_rows out) == 4)) || report_setup_error "the first run did not save 4 units: $(tail -n 1 stderr)"
touch is_resumed
RAIN_SCALE=20 run_script "${CONTROL:-0}"
report_script_outcome 1 "the count of distinct values of RAIN_SCALE in the results"
