#!/bin/bash
# A Pool's function reads each of 6,000 gauge files through functools.cache. The script then rewrites the file of gauge
# 3,000, clears its own cache and evaluates that gauge again, ten times. The worker answers from its cache of an earlier
# version, because after a wait it checks only the first and the latest 2,048 files.
# Expected: the values 1 to 10, as in a serial loop.
# CONTROL=1 rewrites the file of gauge 0.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.py <<'PYTHON'
import functools, pathlib

@functools.cache
def read_gauge(index):
    return int(pathlib.Path(f"gauges/{index}.txt").read_text())

def simulate(indices):
    return sum(map(read_gauge, indices))
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, pathlib, sys

changed_index = 0 if sys.argv[1] == "1" else 3000
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    list(pool.map(model.simulate, [list(range(first, first + 100)) for first in range(0, 6000, 100)]))
    for _ in range(20):
        list(pool.map(model.simulate, [[changed_index]]))
    for value in range(1, 11):
        pathlib.Path(f"gauges/{changed_index}.txt").write_text(str(value))
        model.read_gauge.cache_clear()
        print(*pool.map(model.simulate, [[changed_index]]))
PYTHON
mkdir gauges
for index in {0..5999}; do echo 0 > "gauges/$index.txt"; done
if ! timeout -k 5 $hang_timeout python3 script.py "${CONTROL:-0}" > stdout 2> stderr; then
  grep -q RefusedError stderr && report_failure "refused after the values [$(xargs < stdout)]: $(tail -n 1 stderr)"
  report_setup_error "the script failed: $(tail -n 1 stderr)"
fi
[ "$(cat stdout)" = "$(seq 10)" ] && report_pass "every call has read the current file"
report_failure "the values are $(xargs < stdout); expected 1 to 10"
