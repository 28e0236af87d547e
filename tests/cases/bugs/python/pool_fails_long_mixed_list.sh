#!/bin/bash
# A Pool's function returns a plain list of 150,000 flows, in which missing values are None.
# Expected: an equal list.
# CONTROL=1 returns 1,000 flows.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys

def read_flows(flow_count):
    return [None if index % 100 == 0 else float(index) for index in range(flow_count)]

flow_count = 1000 if sys.argv[1] == "1" else 150_000
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    print(pool.submit(read_flows, flow_count).result() == read_flows(flow_count))
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "True" "the list"
