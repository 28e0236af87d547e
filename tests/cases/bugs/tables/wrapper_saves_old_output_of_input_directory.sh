#!/bin/bash
# Each member's `--input` directory still has q.txt from a run by hand. The model stops early with status 0 and writes nothing. The
# wrapper then converts Fortran's exponents with `sed -i`, which renews the old file, and the old number is saved with status 0.
# Release 0.5.0 left the old file out, and the member failed.
# Promise: I11 (a missing output fails the attempt), I6.
# Expected: the member fails.
# Cause: ScratchDirectory::AddDirectoryEntry stages old outputs, and ListUnchangedOutputs goes by the file's version alone.
# CONTROL=1 removes the old file.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir basin0 && echo 1 > basin0/rain.txt
is_control || echo '1 999' > basin0/q.txt
printf 'basin\nbasin0\n' > table.csv
run_job $hang_timeout --workers 1 --table table.csv --input '{basin}:.' --output-column q=q.txt,column=2 --discard-stdout \
  -- sh -ec 'echo "STOP: no convergence"; sed -i s/D/E/ q.txt'
row=$(metacomm export out 2> /dev/null | sed -n 2p)
[[ $row != *,saved,* ]] || report_failure "exit status $exit_status, and the old output is saved: $row"
[[ $row == *,failed,* ]] || report_setup_error "$(tail -n 1 stderr)"
report_pass "the member has failed"
