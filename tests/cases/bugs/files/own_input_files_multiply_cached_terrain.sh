#!/bin/bash
# A module caches a terrain of 20 MB with functools.cache. Each row of metacomm.map reads 365 daily files of its own, and
# no file changes. The worker imports the module and loads the terrain again after every second row, and keeps the earlier
# copies, which are in reference cycles. With a terrain of some GB, the worker runs out of memory.
# Expected: the worker's peak memory grows by less than 3 terrains after its first row.
# CONTROL=1 lets all rows read the same files.
source "$(dirname "$0")/../../lib/serial.sh"

for year in {0..19}; do
  mkdir -p "rain/$year"
  for day in {0..364}; do echo 1 > "rain/$year/$day.txt"; done
done
cat > model.py <<'PYTHON'
import functools, os, pathlib, resource, numpy
@functools.cache
def load_terrain():
    return numpy.ones(2_500_000)
def simulate_year(year):
    rain = sum(float(pathlib.Path(f"rain/{year}/{day}.txt").read_text()) for day in range(365))
    depth = rain * load_terrain()[0]
    if "METACOMM_RANK" in os.environ:
        with open("memory.log", "a") as log:
            print(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024, file=log)
    return depth
PYTHON
cat > script.py <<PYTHON
import metacomm, model
if __name__ == "__main__":
    years = [0] * 20 if ${CONTROL:-0} else list(range(20))
    metacomm.map(model.simulate_year, {"year": years}, workers=1, output="out")
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
require_success script.py
first_size=$(head -n 1 memory.log)
last_size=$(tail -n 1 memory.log)
summary="the worker has $first_size MiB after its first row, and $last_size MiB after 20"
((last_size - first_size < 60)) && report_pass "$summary"
report_failure "$summary"
