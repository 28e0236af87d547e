#!/bin/bash
# A submitted function runs a model with subprocess.run(check=True, capture_output=True). The model prints 4 kB and
# fails. The script catches subprocess.CalledProcessError, as with a ProcessPoolExecutor.
# Expected: CalledProcessError with the model's exit status.
# CONTROL=1 makes the model print 300 bytes.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, subprocess, sys

def run_model(line_count):
    subprocess.run(f"seq {line_count}; exit 3", shell=True, check=True, capture_output=True)

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    error = pool.submit(run_model, 100 if sys.argv[1] == "1" else 1000).exception()
print(type(error).__name__, getattr(error, "returncode", None))
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "CalledProcessError 3" "the future's exception"
