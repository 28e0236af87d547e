# Late cell file keeps old result

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/files/late_cell_file_keeps_old_result.sh`.

## Symptom

A column has "none" in its first 100 rows, and the name of a file in the last. After the run, the user corrects that
file and resumes with --accept-changes.

Expected: "a resume treats a changed one like a changed row", so that member runs again.

Observed: If a column names files only after row 100, --accept-changes after a correction of such a file keeps that
member's old result (status 0, only the general revision warning); other form of files/late_cell_files_are_not_compared.

## Cause

cell_files.cc ComputeCellFileChecksums samples kSampledRowCount rows.

## Fix

Every row is examined. One listing of the working directory rules out the words that name no file.

## Cost

A table of 2 million rows and four arguments is stored after 4.7 to 5.4 s, against 3.4 to 4.2 s (three alternating runs
on a loaded host).
