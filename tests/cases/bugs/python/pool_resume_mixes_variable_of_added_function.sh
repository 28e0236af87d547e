#!/bin/bash
# Each unit of a Pool writes its own report. A script is started three times, and makes one more call each time. Only the
# function of the second and third calls reads RAIN_SCALE, which has another value in the second start.
# Expected: the second start is accepted, since no saved result depends on RAIN_SCALE, and the third is refused.
# CONTROL=1 keeps the second value in the third start, which must then be accepted.
source "$(dirname "$0")/../../lib/python.sh"

mkdir reports
cat > script.py <<'PYTHON'
import os, pathlib
import metacomm
def simulate_member(rain):
    pathlib.Path(f"reports/{rain}.txt").write_text("done")
    return rain * int(os.environ["RAIN_SCALE"])
if __name__ == "__main__":
    with metacomm.Pool(workers=1, output="out", progress=False) as pool:
        flows = pool.map(abs, [1])
        for rain in range(1, int(pathlib.Path("call_count").read_text())):
            flows += pool.map(simulate_member, [rain])
    print(*flows)
PYTHON
echo 1 > call_count
RAIN_SCALE=10 run_script
require_success "the first start"
echo 2 > call_count
RAIN_SCALE=20 run_script
[ "$(cat stdout)" = "1 20" ] || report_failure "the second start has printed '$(cat stdout)': $(get_exception_line)"
echo 3 > call_count
RAIN_SCALE=$((${CONTROL:-0} == 1 ? 20 : 10)) run_script
[ "${CONTROL:-0}" != 1 ] || report_script_acceptance "1 20 40" "the start with an equal value"
report_script_outcome "1 20 40" "the results"
