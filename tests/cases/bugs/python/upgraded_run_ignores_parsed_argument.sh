#!/bin/bash
# Release 0.3.0 ran this script with the argument 2, which the function parses itself. It is run again with 3.
# Expected: [1, 4], or a refusal.
# CONTROL=1 begins the run with this release.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import argparse

def simulate(rain):
    parser = argparse.ArgumentParser()
    parser.add_argument("scale", type=int)
    return 1 + rain * parser.parse_args().scale
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, os

options = dict(output="out", workers=1, progress=False, accept_changes=os.path.isdir("accepts_changes"))
print(metacomm.map(model.simulate, {"rain": [0, 1]}, **options)["value"][:].tolist())
PYTHON
[ "${CONTROL:-0}" = 1 ] || tar -xf "$cases_directory/../released_runs/0.3.0/python_parser_finished.tar.xz" ||
  report_setup_error "tar failed"
mkdir accepts_changes  # The stored run has the digest of another machine's interpreter.
run_script 2
require_success "the first run"
rmdir accepts_changes
run_script 3
report_script_outcome "[1, 4]" "results for another argument"
