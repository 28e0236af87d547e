#!/bin/bash
# A Python unit starts its model through the shell, which searches PATH. The user removes the program, as `make clean`
# does before a build that fails. The shell's stat is not redirected to the pinned copy, so it reports "not found".
# Expected: every result comes from the old build (docs/revisions.md).
# CONTROL=1 starts the removed program without a shell.
source "$(dirname "$0")/../../lib/common.sh"

mkdir build
printf '#include <stdio.h>\nint main(int argc, char** argv) { puts(argv[1]); }\n' > model.c
cc model.c -o build/flood_model || report_setup_error "model.c does not compile"
export PATH=$PWD/build:$PATH
# The observer ignores paths below /proc.
cat > script.py <<'PYTHON'
import os, subprocess, time
import metacomm

def simulate(x):
    while x > 1 and not os.path.exists("/proc/self/cwd/barrier"):
        time.sleep(0.05)
    if os.environ.get("CONTROL"):
        return float(subprocess.check_output(["flood_model", str(x)]))
    return float(subprocess.check_output(f"flood_model {x}", shell=True))

if __name__ == "__main__":
    results = metacomm.map(simulate, {"x": [1, 2, 3, 4]}, output="out", workers=1, progress=False)
    print(*results["value"][:])
PYTHON
timeout $hang_timeout python script.py > stdout 2> stderr &
script_pid=$!
wait_for_saved_count out 1
rm build/flood_model
touch barrier
wait "$script_pid"
exit_status=$?
[ "$(cat stdout)" = "1.0 2.0 3.0 4.0" ] && report_pass "all results are correct"
report_failure "exit status $exit_status, $(count_saved_rows out) of 4 results: $(tail -n 1 stderr)"
