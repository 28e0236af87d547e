#!/bin/bash
# A Python function runs the model with subprocess.run in a temporary directory, as in the example of files.md. The user
# rebuilds the model while the job runs.
# Expected: the script ends normally, with every result from the old build.
# CONTROL=1 does not rebuild the model.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir build
cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) { printf("%d\n", SCALE * atoi(argv[1])); }
C
cc -DSCALE=1 model.c -o build/flood_model || report_setup_error "model.c does not compile"
export PATH=$PWD/build:$PATH
cat > script.py <<'PYTHON'
import subprocess, tempfile, time
import metacomm

def simulate(rain):
    time.sleep(0.3)
    with tempfile.TemporaryDirectory() as directory:
        return float(subprocess.check_output(["flood_model", str(rain)], cwd=directory))

if __name__ == "__main__":
    results = metacomm.map(simulate, {"rain": list(range(1, 41))}, output="out", workers=2, progress=False)
    print(int(sum(results["value"][:])))
PYTHON
(wait_until $hang_timeout has_status out "status['saved_count'] >= 4" && [ -z "${CONTROL:-}" ] && cc -DSCALE=2 model.c -o build/flood_model) &
run_script
report_script_acceptance 820 "a job whose model is rebuilt"
