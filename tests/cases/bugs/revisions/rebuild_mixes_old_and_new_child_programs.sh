#!/bin/bash
# A Python unit runs a solver, and then a postprocessor. While the first units are between the two, the user rebuilds
# both, and changes the unit of their intermediate value from m to cm. Either build gives x. The job keeps the old solver,
# but pins the new postprocessor, and returns x / 100 for every row. The self-check only warns.
# Expected: the results of one build, as in 0.3.0, or RefusedError.
# CONTROL=1 does not rebuild.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) { printf("%g\n", atof(argv[1]) OPERATION); }
C
build_programs() { cc "-DOPERATION=*$1" model.c -o solve && cc "-DOPERATION=/$1" model.c -o postprocess; }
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
    results = metacomm.map(simulate, {"x": [1, 2, 3, 4]}, output="out", workers=1, progress=False)
    print(*results["value"][:])
PYTHON
timeout $hang_timeout python script.py > stdout 2> stderr &
script_pid=$!
wait_until $hang_timeout test -e started || report_setup_error "no unit has started"
[ -n "${CONTROL:-}" ] || build_programs 100
touch barrier
wait "$script_pid"
exit_status=$?
[ "$(cat stdout)" = "1.0 2.0 3.0 4.0" ] && report_pass "all results are correct"
[ -z "${CONTROL:-}" ] && grep -q RefusedError stderr && report_pass "the run is refused"
((exit_status == 0)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
report_failure "exit status 0 with results of neither build: $(cat stdout); standard error: $(cat stderr)"
