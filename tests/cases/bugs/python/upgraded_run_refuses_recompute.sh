#!/bin/bash
# Release 0.3.0 ran a map and a Pool with the argument 2, which a function parses. Each is run with 3 and recompute=True.
# Expected: [1, 4], also from the next run without that option.
# CONTROL=1 begins the runs with this release.
source "$(dirname "$0")/../../lib/python.sh"

cat > pool_model.py <<'PYTHON'
import argparse

def double(rain):
    return 2 * rain

def simulate(rain):
    parser = argparse.ArgumentParser()
    parser.add_argument("scale", type=int)
    return 1 + rain * parser.parse_args().scale
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, pathlib

options = dict(output="out", workers=1, progress=False) | dict.fromkeys(pathlib.Path("options").read_text().split(), True)
if hasattr(model, "double"):
    with metacomm.Pool(**options) as pool:
        pool.map(model.double, [0, 1])
        print(pool.map(model.simulate, [0, 1]))
else:
    print(metacomm.map(model.simulate, {"rain": [0, 1]}, **options)["value"][:].tolist())
PYTHON

# check_run OPTION ARGUMENT EXPECTED_OUTPUT
check_run() {
  echo "$1" > options
  run_script "$2"
  [ "$(cat stdout)" = "$3" ] || report_failure "$name with '$1' and $2 gives '$(cat stdout)': $(get_exception_line)"
}

for name in parser pool_parser; do
  rm -rf out __pycache__
  if [ $name = parser ]; then sed '/^def double/,+2d' pool_model.py; else cat pool_model.py; fi > model.py
  [ "${CONTROL:-0}" = 1 ] || tar -xf "$cases_directory/../released_runs/0.3.0/python_${name}_finished.tar.xz" ||
    report_setup_error "tar failed"
  check_run accept_changes 2 "[1, 3]"  # The stored run has the digest of another machine's interpreter.
  check_run recompute 3 "[1, 4]"
  check_run "" 3 "[1, 4]"
  check_run "" 4 ""
done
report_pass "both were computed again"
