#!/bin/bash
# Each member's `--input` directory still has flow.bin of 5 values from an earlier, longer run by hand. The model writes 2 values
# without truncating the file, as Fortran's `open(access="stream")` or `access="direct"` does. The member is saved with the 3 old
# values behind its own, and status 0. Release 0.5.0 left the old file out, and saved 2 values.
# Promise: I6, I7 (nothing of an earlier run in a result; a directory in which the model has run before works as it is).
# Expected: the saved series has only the model's 2 values, or the member fails.
# Cause: ScratchDirectory::AddDirectoryEntry stages old outputs, and ListExtendedOutputs finds only appends, not a write in
# place to a file that the model never reads.
# CONTROL=1 removes the old file.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.f90 <<'FORTRAN'
program model
  open (10, file="flow.bin", access="stream", form="unformatted")
  write (10) 1d0, 2d0
  close (10)
end program
FORTRAN
mpifort.metacomm model.f90 -o model || report_setup_error "model.f90 does not compile"
mkdir basin0 && echo 1 > basin0/rain.txt
is_control || "$python" -c 'import struct; open("basin0/flow.bin", "wb").write(struct.pack("5d", *[999] * 5))'
printf 'basin\nbasin0\n' > table.csv
run_job $hang_timeout --workers 1 --table table.csv --input '{basin}:.' --output-array flow=flow.bin,format=raw,type=float64 \
  --discard-stdout -- ./model
row=$(metacomm export out 2> /dev/null | tail -n 1)
[[ $row != *999* ]] || report_failure "exit status $exit_status, and the saved row has old values: $row"
[[ $row == *saved* || $row == *failed* ]] || report_setup_error "$(cat stderr)"
report_pass "exit status $exit_status: $row"
