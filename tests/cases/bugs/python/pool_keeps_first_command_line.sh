#!/bin/bash
# A script drives a model's main(), which uses argparse, and sets sys.argv before each call of a Pool.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 passes sys.argv[1:] to parse_args.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import argparse, sys

def main(rain):
    parser = argparse.ArgumentParser()
    parser.add_argument("--scale", type=float)
    return rain * parser.parse_args().scale
PYTHON
[ -z "${CONTROL:-}" ] || sed -i 's/parse_args()/parse_args(sys.argv[1:])/' model.py
cat > script.py <<'PYTHON'
import metacomm, model, sys

runoffs = []
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    for scale in ("1", "2", "3"):
        sys.argv[1:] = ["--scale", scale]
        runoffs += pool.map(model.main, [10.0])
print(runoffs)
PYTHON
run_script
report_script_outcome "[10.0, 20.0, 30.0]" "runoffs by scale"
