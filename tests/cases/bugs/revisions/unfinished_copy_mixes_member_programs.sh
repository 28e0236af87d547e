#!/bin/bash
# As in revisions/rebuild_during_first_attempt_mixes_programs, but each program has 200 MiB.
# So one worker is still copying it when the others have run it.
# Expected: no member is saved with a value of neither build ("members do not combine old and new ones", CHANGELOG.md).
# CONTROL=1 rebuilds only the solver.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
const char padding[200 << 20] = {1};
int main(int argc, char** argv) { printf("%g\n", atof(argv[1]) OPERATION); }
C
mkdir bin
# The rename gives the program a new inode. The observer detects an edit in place.
build_program() { { cc "-DOPERATION=$2" model.c -o "$1" && mv "$1" bin/; } || report_setup_error "model.c does not compile"; }
build_program solve '*1'
build_program postprocess /1
export PATH=$PWD/bin:$PATH
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
depth=\$(solve \$1)
: > /proc/$$/cwd/started\$1
until [ -e /proc/$$/cwd/barrier ]; do sleep 0.05; done
postprocess \$depth
SCRIPT
printf '%s\n' x 1 2 3 > table.csv
printf 'stall_timeout = "3s"\n[[site]]\nname = "s0"\nworkers = 3\n' > sites.toml
timeout $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column depth=- --discard-stdout \
  -- sh model.sh '{x}' > stdout 2> stderr &
job_pid=$!
wait_until $hang_timeout test -e started1 -a -e started2 -a -e started3 || report_setup_error "the members have not started"
build_program solve '*100'
[ -n "${CONTROL:-}" ] || build_program postprocess /100
touch barrier
wait "$job_pid"
exit_status=$?
wrong_count=$(count_saved_rows out "\$4 != \$3")
((wrong_count == 0)) || report_failure "exit status $exit_status, and $wrong_count of 3 results of neither build"
[ -z "${CONTROL:-}" ] || (($(count_saved_rows out) == 3)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_pass "exit status $exit_status, and no result of neither build"
