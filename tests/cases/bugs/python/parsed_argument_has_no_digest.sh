#!/bin/bash
# A Pool's function parses the command line itself. The user repeats the script with another scale, which does not
# affect the first item.
# Expected: the results of the new scale, or a refusal.
# CONTROL=1 passes sys.argv[1:] to parse_args.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import argparse, metacomm, sys

def simulate(rain):
    parser = argparse.ArgumentParser()
    parser.add_argument("scale", type=int)
    return rain * parser.parse_args().scale

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    print(pool.map(simulate, [0, 10]))
PYTHON
[ -z "${CONTROL:-}" ] || sed -i 's/parse_args()/parse_args(sys.argv[1:])/' script.py
run_script 2
require_success "the first run"
run_script 3
report_script_outcome "[0, 30]" "results with the scale 3"
