#!/bin/bash
# A Pool's first call has read 1,500 small files, one for each item. Afterwards the worker checks all of them each time
# that it has waited for work, so a call that reads no file at all becomes many times slower, for the rest of the job.
# Expected: the median of 100 such calls takes at most 10 times the worker's processor time that it took before.
# CONTROL=1 lets all items read one file.
source "$(dirname "$0")/../../lib/common.sh"

mkdir gauges
for index in {0..1499}; do echo 1 > "gauges/$index.txt"; done
cat > script.py <<'PYTHON'
import metacomm, pathlib, statistics, sys, time

def read_gauge(index):
    if index >= 0:
        pathlib.Path(f"gauges/{index}.txt").read_text()
    return time.process_time()

def measure_call_microseconds(pool):
    times = [pool.submit(read_gauge, -1).result() for _ in range(111)]
    # The median ignores a replacement of the worker, whose processor time then starts at 0.
    return round(1e6 * statistics.median(later - earlier for earlier, later in zip(times[10:], times[11:])))

with metacomm.Pool(workers=1, output="out", progress=False) as pool:
    early_time = measure_call_microseconds(pool)
    times = sorted(pool.map(read_gauge, [0] * 1500 if sys.argv[1] == "1" else range(1500)))
    print(early_time, measure_call_microseconds(pool), round(1e4 * (times[-1] - times[-101])))
PYTHON
timeout -k 5 $hang_timeout python3 script.py "${CONTROL:-0}" > stdout 2> stderr || report_setup_error "exit status $?: $(tail -n 1 stderr)"
read -r early_time late_time item_time < stdout
summary="a call takes $early_time us of processor time before, and $late_time us afterwards; a late item takes $item_time us"
((late_time <= 10 * early_time)) && report_pass "$summary"
report_failure "$summary"
