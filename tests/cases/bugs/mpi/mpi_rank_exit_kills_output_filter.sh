#!/bin/bash
# The wrapper of an MPI program compresses each rank's output: `exec > >(gzip > series.$METACOMM_RANK.gz)`. The filter
# ends a second after the model, as on a slow disk; a `sleep 1` before gzip stands for that.
# Expected: both files have all 1,000 lines, or the status is nonzero.
# CONTROL=1 makes the wrapper wait for the filter.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 1000; ++step) printf("%d\n", step);
  return MPI_Finalize();
}
C
compile_program model.c model
cat > wrapper.sh <<'SCRIPT'
#!/bin/bash
exec 3> "series.$METACOMM_RANK.gz"
exec > >(sleep 1; gzip >&3)
./model || exit
SCRIPT
! is_control || echo 'exec >&-; wait $!' >> wrapper.sh
chmod +x wrapper.sh
timeout -k 5 $hang_timeout mpiexec.metacomm -n 2 ./wrapper.sh > stdout 2> stderr
exit_status=$?
((exit_status == 1)) && ! is_control && report_pass "exit status 1: $(tail -n 1 stderr)"
require_success "mpiexec.metacomm"
count_lines() { cat series.0.gz series.1.gz | gunzip 2> /dev/null | wc -l; }
has_all_lines() { [ "$(count_lines)" = 2000 ]; }
wait_until $hang_timeout has_all_lines && report_pass "the files have all 2000 lines"
report_failure "exit status 0; the files have $(count_lines) of 2000 lines"
