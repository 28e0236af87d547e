#!/bin/bash
# Members run an installed solver, and the later ones a postprocessor too. The user rebuilds both during the run, and
# changes the unit of their intermediate value. A member that uses both is refused, but pins the new postprocessor. The
# user then runs the build once more. That gives the postprocessor a change time after that of its copy, so
# CodePin::IsLaterVersion becomes false, and members combine the old solver with the new postprocessor.
# Expected: no member is saved with a value of neither build ("members do not combine old and new ones", CHANGELOG.md).
# CONTROL=1 rebuilds only once.
source "$(dirname "$0")/../../lib/common.sh"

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
export PATH=$PWD/bin:$PATH
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
depth=\$(solve \$1)
[ \$1 = 1 ] && echo \$depth && exit
barrier=2
[ -e /proc/$$/cwd/postprocessed ] && barrier=3
: > /proc/$$/cwd/started\$barrier
until [ -e /proc/$$/cwd/barrier\$barrier ]; do sleep 0.05; done
[ \$1 = 2 ] && echo \$depth && exit
postprocess \$depth
: > /proc/$$/cwd/postprocessed
SCRIPT
{ echo x; seq 6; } > table.csv
printf 'order = "id"\nstall_timeout = "10s"\n[[site]]\nname = "s0"\nworkers = 1\n' > sites.toml
timeout $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column depth=- --discard-stdout \
  -- sh model.sh '{x}' > stdout 2> stderr &
job_pid=$!
wait_until $hang_timeout test -e started2 || report_setup_error "the second member has not started"
build_programs 100
touch barrier2
wait_until $hang_timeout test -e started3 || report_setup_error "no member has started after the first use of the postprocessor"
[ -n "${CONTROL:-}" ] || build_programs 100
touch barrier3
wait "$job_pid"
exit_status=$?
wrong_count=$(count_saved_rows out "\$4 != \$3")
((wrong_count == 0)) || report_failure "exit status $exit_status, and $wrong_count results of neither build"
report_pass "exit status $exit_status, and no result of neither build"
