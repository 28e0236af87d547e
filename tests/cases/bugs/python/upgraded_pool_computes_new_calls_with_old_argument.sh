#!/bin/bash
# Release 0.3.0 ran a Pool with the argument 2, which its first function parses. The user runs the script with 3,
# accept_changes=True and one more call. The stored function is kept with its arguments, so the new call uses 2, silently.
# Expected: 3 5 10: the saved results, and the new call with the new argument; or a refusal.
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
import metacomm, model, pathlib
is_repeated = pathlib.Path("is_repeated").exists()
with metacomm.Pool(output="out", workers=2, accept_changes=is_repeated) as pool:
    print(*[pool.map(model.simulate, [rain])[0] for rain in range(1, 4 if is_repeated else 3)])
PYTHON
if [ "${CONTROL:-0}" = 1 ]; then
  run_script 2
  require_success "the first run"
else
  tar -xf "$cases_directory/../released_runs/0.3.0/python_pool_first_parser_finished.tar.xz" || report_setup_error "tar failed"
fi
touch is_repeated
run_script 3
report_script_outcome "3 5 10" "a new call"
