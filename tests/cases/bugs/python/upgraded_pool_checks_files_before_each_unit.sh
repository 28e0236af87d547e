#!/bin/bash
# A script resumes a Pool that release 0.3.0 began, and adds one map whose 3,000 items each read a file of their own.
# Expected: a late item takes at most 5 times the worker's processor time of an early one.
# CONTROL=1 begins the run with this release.
source "$(dirname "$0")/../../lib/python.sh"

mkdir gauges
for index in {0..2999}; do echo 1 > "gauges/$index.txt"; done
cat > script.py <<'PYTHON'
import metacomm, numpy, pathlib, time

def read_gauge(index):
    pathlib.Path(f"gauges/{index}.txt").read_text()
    return time.process_time()

with metacomm.Pool(workers=1, output="out", progress=False, accept_changes=True) as pool:
    microseconds = 1e6 * numpy.diff(sorted(pool.map(read_gauge, range(3000))))
    print(round(numpy.median(microseconds[:100])), round(numpy.median(microseconds[-100:])))
PYTHON
[ "${CONTROL:-0}" = 1 ] || tar -xf "$cases_directory/../released_runs/0.3.0/python_pool_parser_finished.tar.xz" ||
  report_setup_error "tar failed"
run_script "${CONTROL:-0}"
require_success script.py
read -r early_time late_time < stdout
summary="an early item takes $early_time us of processor time, and a late one $late_time us"
((late_time <= 5 * early_time)) && report_pass "$summary"
report_failure "$summary"
