#!/bin/bash
# A Pool's function leaves a map in a shared directory. The script is interrupted, and repeated in a new terminal, which has another
# GPG_TTY. No code names that variable, but the resume is refused. Release 0.5.0 completed it.
# Promise: B8, and docs/calibration.md (repeat the script to resume it).
# Expected: the script completes.
# Cause: ContextCheck::RefuseUncheckedContext takes any differing variable for a hopeless resume if units have side effects. A Pool
# restores no recorded value, and the list of session variables in src/ensemble/context/environment.cc lacks those of
# desktops, editors and Jupyter, which IsToolVariable has in part.
# CONTROL=1 keeps the value.
source "$(dirname "$0")/../../lib/python.sh"

mkdir maps
cat > script.py <<'PYTHON'
import os, pathlib
import metacomm
def simulate(rain):
    pathlib.Path(f"maps/{rain}.txt").write_text("map")
    return 2 * rain
if __name__ == "__main__":
    with metacomm.Pool(output="out", workers=1, progress=False) as pool:
        depths = pool.map(simulate, [1.0, 2.0, 4.0])
        if not os.path.exists("is_resumed"):
            raise KeyboardInterrupt
        depths += pool.map(simulate, [8.0, 16.0])
    print(sum(depths))
PYTHON
export "${VARIABLE:-GPG_TTY}=/dev/pts/1"
run_script
grep -q KeyboardInterrupt stderr || report_setup_error "the first script was not interrupted: $(tail -n 1 stderr)"
touch is_resumed
[ "${CONTROL:-}" = 1 ] || export "${VARIABLE:-GPG_TTY}=/dev/pts/2"
run_script
report_script_acceptance 62.0 "the resume"
