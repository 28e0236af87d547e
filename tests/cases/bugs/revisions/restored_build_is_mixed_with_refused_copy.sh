#!/bin/bash
# As in rebuild_mixes_old_and_new_member_programs, but the user restores the old build after a member has run the new
# postprocessor, as the message advises.
# Expected: every result comes from the old build.
# CONTROL=1 rebuilds only the solver.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) { printf("%g\n", atof(argv[1]) OPERATION); }
C
mkdir bin
build_program() { cc "-DOPERATION=$2" model.c -o "bin/$1" || report_setup_error "model.c does not compile"; }
build_program solve '*1'
build_program postprocess /1
cp -r bin old_bin
export PATH=$PWD/bin:$PATH
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
depth=\$(solve \$1)
if [ \$1 = 2 ]; then
  : > /proc/$$/cwd/started
  until [ -e /proc/$$/cwd/barrier ]; do sleep 0.05; done
fi
[ \$1 -le 2 ] && echo \$depth && exit
postprocess \$depth
: > /proc/$$/cwd/postprocessed
until [ -e /proc/$$/cwd/restored ]; do sleep 0.05; done
SCRIPT
printf '%s\n' x 1 2 3 4 > table.csv
printf 'order = "id"\n[[site]]\nname = "s0"\nworkers = 1\n' > sites.toml
timeout $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column depth=- --discard-stdout \
  -- sh model.sh '{x}' > stdout 2> stderr &
job_pid=$!
wait_until $hang_timeout test -e started || report_setup_error "the second member has not started"
build_program solve '*100'
[ -n "${CONTROL:-}" ] || build_program postprocess /100
touch barrier
wait_until $hang_timeout test -e postprocessed || report_setup_error "no member has run the postprocessor"
cp old_bin/* bin
touch restored
wait "$job_pid"
exit_status=$?
wrong_count=$(count_saved_rows out "\$4 != \$3")
((wrong_count == 0)) || report_failure "exit status $exit_status, and $wrong_count results of neither build"
((exit_status == 0 && $(count_saved_rows out) == 4)) && report_pass "all results are those of the old build"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
