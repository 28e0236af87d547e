#!/bin/bash
# A done callback takes 10 s, as a plot may. Before it ends, the script cancels its remaining futures.
# Expected: no call has run whose future was cancelled.
# CONTROL=1 adds no callback.
source "$(dirname "$0")/../../lib/python.sh"

mkdir executed
cat > script.py <<'PYTHON'
import metacomm, os, sys, time

def simulate(member):
    os.makedirs(f"executed/{member}", exist_ok=True)
    time.sleep(0.5)

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    futures = [pool.submit(simulate, member) for member in range(40)]
    if sys.argv[1] != "1":
        futures[0].add_done_callback(lambda future: time.sleep(10))
    futures[0].result()
    time.sleep(9)
    cancelled_members = [member for member, future in enumerate(futures) if future.cancel()]
print([member for member in cancelled_members if os.path.exists(f"executed/{member}")])
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "[]" "cancelled members that were executed"
