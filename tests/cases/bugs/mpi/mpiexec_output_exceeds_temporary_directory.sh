#!/bin/bash
# `mpiexec.metacomm -n 2 ./model > series.csv` prints 21 MB of results. The disk of series.csv has room, but $TMPDIR is
# a file system of 8 MiB, which stands for a small or nearly full /tmp. It needs unshare.
# Expected: series.csv has all 400,000 lines, or the status is nonzero.
# CONTROL=1 makes that file system large enough.
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
fi
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; rank == 0 && step < 400000; ++step) printf("%d,%.16e,%.16e\n", step, 0.1 * step, 0.2 * step);
  if (fflush(stdout) != 0 || ferror(stdout)) MPI_Abort(MPI_COMM_WORLD, 1);
  return MPI_Finalize();
}
C
compile_program model.c model
mkdir temporary
mount -t tmpfs -o "size=$(is_control && echo 64m || echo 8m)" tmpfs temporary || report_setup_error "cannot mount a tmpfs"
release_resources() { umount --lazy "$work_directory/temporary"; }
TMPDIR=$PWD/temporary timeout -k 5 $hang_timeout mpiexec.metacomm -n 2 ./model > series.csv 2> stderr
exit_status=$?
((exit_status != 124)) || report_setup_error "mpiexec.metacomm did not end"
((exit_status != 0)) && ! is_control && report_pass "exit status $exit_status: $(tail -n 1 stderr)"
require_success "mpiexec.metacomm"
line_count=$(wc -l < series.csv)
((line_count == 400000)) && report_pass "series.csv has all 400000 lines"
report_failure "exit status 0 with $(wc -c < stderr) bytes of messages; series.csv has $line_count of 400000 lines"
