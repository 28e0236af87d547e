#!/bin/bash
# Two ranks at two sites sum 1e-310 with MPI_Allreduce. One site's program is linked with -ffast-math, which makes its
# processor flush subnormal numbers to zero. No fault is injected.
# Expected: one bit pattern on both ranks.
# CONTROL=1 omits -ffast-math.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <string.h>
int main(int argc, char** argv) {
  double value = 1e-310, sum;
  unsigned long long bits;
  MPI_Init(&argc, &argv);
  MPI_Allreduce(&value, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  memcpy(&bits, &sum, sizeof bits);
  printf("%016llx\n", bits);
  return MPI_Finalize();
}
C
compile_program model.c model
compile_program model.c model_remote $([ "${CONTROL:-0}" = 1 ] || echo -ffast-math)
printf '[[site]]\nname = "home"\nworkers = 0\n[[site]]\nname = "remote"\nworkers = 1\nprogram = ["%s/model_remote"]\n' "$PWD" > sites.toml
run_job $hang_timeout --config sites.toml -- ./model
((exit_status == 0 && $(wc -l < stdout) == 2)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
(($(sort -u stdout | wc -l) == 1)) && report_pass "both ranks have the bits $(head -n 1 stdout)"
report_failure "the ranks have different bits: $(sort stdout | xargs)"
