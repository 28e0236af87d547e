#!/bin/bash
# Two versions of a package are installed, each with its metadata. One is in PYTHONPATH, and the script selects the
# other with sys.path.insert(0, ...). A unit takes 5 s, so the script makes no check of its own.
# Expected: the values of the selected version, or a refusal.
# CONTROL=1 leaves the other version out of PYTHONPATH.
source "$(dirname "$0")/../../lib/python.sh"

for version in 1 2; do
  mkdir -p "packages_$version/routing-$version.dist-info"
  printf 'def route_flow(flow):\n    return %d * flow\n' $version > "packages_$version/routing.py"
done
cat > script.py <<'PYTHON'
import metacomm, sys, time

sys.path.insert(0, "packages_2")
import routing

def simulate(flow):
    time.sleep(5.1)
    return routing.route_flow(flow)

print(metacomm.map(simulate, {"flow": [0, 1, 2]}, output="out", workers=3, progress=False)["value"][:].tolist())
PYTHON
[ -n "${CONTROL:-}" ] || export PYTHONPATH=$PWD/packages_1${PYTHONPATH:+:$PYTHONPATH}
run_script
report_script_outcome "[0, 2, 4]" "flows of version 2"
