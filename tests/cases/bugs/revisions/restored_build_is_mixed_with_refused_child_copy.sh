#!/bin/bash
# Python units start a solver, and the later ones a postprocessor too. The user rebuilds both, with another unit for their
# intermediate value, and restores the old build while the first unit that uses the postprocessor runs. That attempt is
# discarded, but the new postprocessor stays pinned: only InstalledCode calls RejectCopy. ChildCode::FindCopy then replaces
# the restored postprocessor by that copy, and later units combine it with the old solver.
# Expected: no unit is saved with a value of neither build.
# CONTROL=1 restores the old build before the postprocessor's first use.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) { printf("%g\n", atof(argv[1]) OPERATION); }
C
mkdir bin
build_programs() {
  { cc "-DOPERATION=*$1" model.c -o bin/solve && cc "-DOPERATION=/$1" model.c -o bin/postprocess; } ||
    report_setup_error "model.c does not compile"
}
build_programs 1
# The observer ignores paths below /proc.
cat > script.py <<PYTHON
import os, subprocess, time
import metacomm
def wait_at_barrier(name):
    os.makedirs(f"/proc/$$/cwd/reached_{name}", exist_ok=True)
    while not os.path.exists(f"/proc/$$/cwd/released_{name}"):
        time.sleep(0.02)
def simulate_member(rain):
    depth = subprocess.check_output(["$PWD/bin/solve", str(rain)])
    if rain > 1:
        wait_at_barrier("solved")
        depth = subprocess.check_output(["$PWD/bin/postprocess", depth])
        wait_at_barrier("postprocessed")
    return float(depth)
if __name__ == "__main__":
    metacomm.map(simulate_member, {"rain": [1, 2, 3, 4, 5, 6]}, workers=1, output="out")
PYTHON
timeout -k 5 $hang_timeout python3 script.py > stdout 2> stderr &
script_pid=$!
wait_until $hang_timeout test -d reached_solved || report_setup_error "the second unit has not started: $(tail -n 1 stderr)"
build_programs 100
[ "${CONTROL:-0}" != 1 ] || build_programs 1
touch released_solved
wait_until $hang_timeout test -d reached_postprocessed || report_setup_error "the postprocessor has not run: $(tail -n 1 stderr)"
build_programs 1
touch released_postprocessed
wait "$script_pid"
exit_status=$?
wrong_count=$(count_saved_rows out "\$4 != \$3")
((wrong_count == 0)) || report_failure "exit status $exit_status, and $wrong_count of 6 results are of neither build"
report_pass "exit status $exit_status, and no result of neither build"
