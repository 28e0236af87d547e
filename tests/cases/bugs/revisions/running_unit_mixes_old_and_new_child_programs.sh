#!/bin/bash
# As in rebuild_mixes_old_and_new_child_programs, but the programs are installed by a rename, and no unit starts later.
# Expected: the result of one build, or RefusedError.
# CONTROL=1 does not rebuild.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) { printf("%g\n", atof(argv[1]) OPERATION); }
C
build_programs() { cc "-DOPERATION=*$1" model.c -o new/solve && cc "-DOPERATION=/$1" model.c -o new/postprocess && mv new/* .; }
mkdir new
build_programs 1 || report_setup_error "model.c does not compile"
# The observer ignores paths below /proc.
cat > script.py <<'PYTHON'
import os, subprocess, time
import metacomm

def simulate(x):
    depth = subprocess.check_output(["./solve", str(x)], text=True)
    open("/proc/self/cwd/started", "a").close()
    while not os.path.exists("/proc/self/cwd/barrier"):
        time.sleep(0.05)
    return float(subprocess.check_output(["./postprocess", depth]))

if __name__ == "__main__":
    results = metacomm.map(simulate, {"x": [1]}, output="out", workers=1, progress=False)
    print(*results["value"][:])
PYTHON
timeout $hang_timeout python script.py > stdout 2> stderr &
script_pid=$!
wait_until $hang_timeout test -e started || report_setup_error "no unit has started"
[ -n "${CONTROL:-}" ] || build_programs 100
touch barrier
wait "$script_pid"
exit_status=$?
[ "$(cat stdout)" = "1.0" ] && report_pass "all results are correct"
[ -z "${CONTROL:-}" ] && grep -q RefusedError stderr && report_pass "the run is refused"
((exit_status == 0)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
report_failure "exit status 0 with results of neither build: $(cat stdout); standard error: $(cat stderr)"
