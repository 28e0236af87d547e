#!/bin/bash
# A model replaces flow.txt as GNU Fortran's OPEN and WRITE do: from offset 0, without O_TRUNC. The shared input has the
# flow.txt of a short trial, which ended before the rain began, and the link latest.txt to it. Every member fails with
# "the model has appended to the old flow.txt", since its first rows equal those of the trial.
# Expected: exit status 0, because a directory in which the model has run works as it is (docs/table-members.md).
# CONTROL=1 leaves out the link.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model
[ -n "${CONTROL:-}" ] || ln -s flow.txt model/latest.txt
cat > model.c <<'C'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const int descriptor = open("flow.txt", O_RDWR | O_CREAT, 0666);
  for (int day = 0; day < atoi(argv[1]); ++day) dprintf(descriptor, "%s\n", day < 2 ? "0" : argv[2]);
  return ftruncate(descriptor, lseek(descriptor, 0, SEEK_CUR));
}
C
cc model.c -o model/model || report_setup_error "model.c does not compile"
(cd model && ./model 2 50) || report_setup_error "the serial run failed"
write_table 3
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column flow=flow.txt --discard-stdout \
  -- ./model 3 '{x}'
correct_count=$(count_saved_rows out "\$4 == \"0 0 \" \$3")
((exit_status == 0 && correct_count == 3)) && report_pass "all 3 results are correct"
report_failure "exit status $exit_status: $(metacomm export out 2> /dev/null | tail -n 1)"
