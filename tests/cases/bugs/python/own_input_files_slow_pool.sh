#!/bin/bash
# Each unit of a Pool reads one small file of its own.
# Expected: the worker's median processor time for units 900 to 999 is at most 5 times that for units 10 to 109.
# CONTROL=1 lets all units read one file.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir gauges
for index in {0..999}; do echo 1 > "gauges/$index.txt"; done
cat > script.py <<PYTHON
import metacomm, numpy, pathlib, time
def read_gauge(index):
    pathlib.Path(f"gauges/{$(is_control && echo 0 || echo index)}.txt").read_text()
    return time.process_time()
if __name__ == "__main__":
    with metacomm.Pool(workers=1, output="out") as pool:
        times = sorted(pool.map(read_gauge, range(1000)))
    microseconds = 1e6 * numpy.diff(times)
    print(round(numpy.median(microseconds[9:109])), round(numpy.median(microseconds[-100:])))
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
require_success script.py
read -r early_time late_time < stdout
summary="an early unit takes $early_time us of processor time, and a late one $late_time us"
((late_time <= 5 * early_time)) && report_pass "$summary"
report_failure "$summary"
