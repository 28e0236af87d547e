#!/bin/bash
# Each unit of a Pool writes its own report, so no saved one is repeated. Only the function of the second and third calls
# reads RAIN_SCALE, which has another value in the shell that resumes the script after the second.
# Expected: every result has one value of RAIN_SCALE, or a refusal.
# CONTROL=1 omits the first call.
source "$(dirname "$0")/../../lib/python.sh"

mkdir reports
cat > script.py <<'PYTHON'
import os, pathlib, sys
import metacomm
def simulate_member(rain):
    pathlib.Path(f"reports/{rain}.txt").write_text("done")
    return rain * int(os.environ["RAIN_SCALE"])
if __name__ == "__main__":
    with metacomm.Pool(workers=1, output="out", progress=False) as pool:
        if sys.argv[1] == "0":
            pool.map(abs, [1])
        flows = pool.map(simulate_member, [1, 2])
        if not os.path.exists("is_resumed"):
            raise KeyboardInterrupt
        flows += pool.map(simulate_member, [3, 4])
    print(len({flow // rain for rain, flow in enumerate(flows, 1)}))
PYTHON
RAIN_SCALE=10 run_script "${CONTROL:-0}"
(($(count_saved_rows out) >= 2)) || report_setup_error "the first run did not save 2 units: $(tail -n 1 stderr)"
touch is_resumed
RAIN_SCALE=20 run_script "${CONTROL:-0}"
report_script_outcome 1 "the count of distinct values of RAIN_SCALE in the results"
