#!/bin/bash
# As in identical_reinstall_stalls_job, but the postprocessor is in a directory from which no member has used anything.
# Expected: exit status 0, with every result from the old build.
# CONTROL=1 installs only the solver.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) { printf("%g\n", atof(argv[1]) OPERATION); }
C
mkdir bin tools
build_program() { cc "-DOPERATION=$2" model.c -o "$1" || report_setup_error "model.c does not compile"; }
build_program bin/solve '*1'
build_program tools/postprocess /1
export PATH=$PWD/bin:$PWD/tools:$PATH
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
depth=\$(solve \$1)
if [ \$1 = 2 ]; then
  : > /proc/$$/cwd/started
  until [ -e /proc/$$/cwd/barrier ]; do sleep 0.05; done
fi
if [ \$1 = 4 ]; then postprocess \$depth; else echo \$depth; fi
SCRIPT
printf '%s\n' x 1 2 3 4 > table.csv
printf 'order = "id"\nstall_timeout = "3s"\n[[site]]\nname = "s0"\nworkers = 1\n' > sites.toml
timeout $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column depth=- --discard-stdout \
  -- sh model.sh '{x}' > stdout 2> stderr &
job_pid=$!
wait_until $hang_timeout test -e started || report_setup_error "the second member has not started"
build_program bin/solve '*100'
[ -n "${CONTROL:-}" ] || build_program tools/postprocess /1
touch barrier
wait "$job_pid"
exit_status=$?
wrong_count=$(count_saved_rows out "\$4 != \$3")
((wrong_count == 0)) || report_failure "exit status $exit_status, and $wrong_count results of neither build"
((exit_status == 0 && $(count_saved_rows out) == 4)) && report_pass "all results are those of the old build"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
