#!/bin/bash
# A run saves grids with their shape and coordinates. A resume that adds `shape=N` to the output is accepted without an option, but
# saves later grids as flat series without coordinates. One revision then has two layouts, and `summarize` refuses the run.
# Promises: R1 and R2 (a resume with other arguments has status 2), R5 (other outputs need a new directory).
# Expected: the resume is refused with status 2, or the run can be summarized.
# Cause: RemoveOpenShape (src/table/input/table_job.cc) hides `shape=N` from the comparison of every output. It has no effect only on a
# column or a raw array; the reader of a grid or a .npy file flattens the array for it.
# CONTROL=1 resumes with the same declaration.
source "$(dirname "$0")/../../lib/single_host.sh"

printf '%s\n' 'ncols 3' 'nrows 2' 'xllcorner 0' 'yllcorner 0' 'cellsize 1' '1 2 3' '4 5 6' > source.asc
write_table 1
run_job $hang_timeout --workers 1 --table table.csv --output-array depth=depth.asc -- cp "$PWD/source.asc" depth.asc
require_success "the first run"

if is_control; then setting=; else setting=,shape=N; fi
write_table 2
resume_job $hang_timeout --workers 1 --table table.csv --append --output-array "depth=depth.asc$setting" -- cp "$PWD/source.asc" depth.asc
((exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
require_success "the resume"
metacomm summarize out --field depth --output summary.nc 2> stderr && report_pass "both members have one layout"
report_failure "the resume has status 0, but: $(tail -n 1 stderr)"
