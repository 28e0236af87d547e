#!/bin/bash
# Release 0.3.0 ran a map with the argument 2, which the function parses. The user runs the script with 3,
# accept_changes=True and one more row. That row runs the stored function with its arguments, so it uses 2. The script is
# refused only after that row is saved, and its second run returns it.
# Expected: [1, 3, 7]: the saved results, and the new row with the new argument.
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

is_repeated = os.path.exists("is_repeated")
options = dict(output="out", workers=1, progress=False, accept_changes=is_repeated)
print(metacomm.map(model.simulate, {"rain": [0, 1, 2] if is_repeated else [0, 1]}, **options)["value"][:].tolist())
PYTHON
if [ "${CONTROL:-0}" = 1 ]; then
  run_script 2
  require_success "the first run"
else
  tar -xf "$cases_directory/../released_runs/0.3.0/python_parser_finished.tar.xz" || report_setup_error "tar failed"
fi
touch is_repeated
run_script 3
report_script_acceptance "[1, 3, 7]" "a new row"
