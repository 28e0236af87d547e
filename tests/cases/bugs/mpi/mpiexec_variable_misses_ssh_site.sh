#!/bin/bash
# `mpiexec.metacomm --config sites.toml -genv RAIN_SCALE 2 ./model` runs an MPI program with one rank at an ssh site.
# The model takes 1 if the variable is not set. -env and -x behave alike.
# Expected: every rank has the variable, as with MPICH and Open MPI, or the option is refused.
# CONTROL=1 makes the second site local.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  const char* text = getenv("RAIN_SCALE");
  int rank, sum, rain = text ? atoi(text) : 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Reduce(&rain, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("%d\n", sum);
  return MPI_Finalize();
}
C
compile_program model.c model
write_ssh_site
! is_control || printf '[[site]]\nname = "%s"\nworkers = 1\n' home away > sites.toml
timeout -k 5 $hang_timeout mpiexec.metacomm --config sites.toml -genv RAIN_SCALE 2 ./model > stdout 2> stderr
exit_status=$?
((exit_status == 2)) && grep -q genv stderr && report_pass "refused: $(head -n 1 stderr)"
require_success "mpiexec.metacomm"
[ "$(cat stdout)" = 6 ] && report_pass "all 3 ranks have the variable"
report_failure "exit status 0; the sum over 3 ranks is $(cat stdout), expected 6"
