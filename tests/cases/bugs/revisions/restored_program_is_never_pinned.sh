#!/bin/bash
# Members run a solver, and the later ones a postprocessor too. The user rebuilds both, sees that members are refused, and
# restores the old build as docs/revisions.md says. Members then use the restored postprocessor, but its refused copy stays
# in place, so it is never pinned. The next rebuild ends the run, although members have already used both programs.
# Expected: exit status 0, and all results are from the old build.
# CONTROL=1 leaves out the first rebuild.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) { printf("%g\n", atof(argv[1]) OPERATION); }
C
mkdir bin
build_program() { cc "-DOPERATION=$2" model.c -o "bin/$1" || report_setup_error "model.c does not compile"; }
build_programs() { build_program solve "*$1"; build_program postprocess "/$1"; }
build_programs 1
export PATH=$PWD/bin:$PATH
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
wait_at_barrier() {
  : > /proc/$$/cwd/reached_\$1
  until [ -e /proc/$$/cwd/released_\$1 ]; do sleep 0.05; done
}
depth=\$(solve \$1)
[ \$1 = 2 ] && wait_at_barrier solved
[ \$1 -le 2 ] && echo \$depth && exit
postprocess \$depth
sleep 0.3
wait_at_barrier postprocessed
# The master needs the only worker for a check before it saves these results, so member 9 must not block it too early.
for _ in \$(seq 100); do [ \$1 -le 4 ] || [ -e /proc/$$/cwd/has_saved ] || sleep 0.1; done
[ \$1 != 9 ] || wait_at_barrier restored
SCRIPT
{ echo x; seq 12; } > table.csv
printf 'order = "id"\nstall_timeout = "10s"\n[[site]]\nname = "s0"\nworkers = 1\n' > sites.toml
timeout $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column depth=- --discard-stdout \
  -- sh model.sh '{x}' > stdout 2> stderr &
job_pid=$!
wait_until $hang_timeout test -e reached_solved || report_setup_error "the second member has not started"
[ "${CONTROL:-0}" = 1 ] || build_programs 100
touch released_solved
wait_until $hang_timeout test -e reached_postprocessed || report_setup_error "the postprocessor has not run"
build_programs 1
touch released_postprocessed
wait_for_saved_count out 3
touch has_saved
wait_until $hang_timeout test -e reached_restored || report_setup_error "the job has not continued: $(tail -n 1 stderr)"
build_program postprocess /1000
touch released_restored
wait "$job_pid"
exit_status=$?
correct_count=$(count_saved_rows out "\$4 == \$3")
((exit_status == 0 && correct_count == 12)) && report_pass "all 12 results are from the old build"
report_failure "exit status $exit_status, and $correct_count of 12 results are from the old build: $(tail -n 1 stderr | cut -c 1-200)"
