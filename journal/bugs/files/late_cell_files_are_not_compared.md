# Late cell files are not compared

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/files/late_cell_files_are_not_compared.sh`.

## Symptom

The first 100 members have no dam breach, so their cell is "none"; the others name the file breach.txt. After the run,
the user edits that file and appends rows that name it too.

Expected: status 2, naming the file or its units.

Observed: status 0 without a warning, and revision 1 has results of both versions of breach.txt.

## Cause

ComputeCellFileChecksums in table/member/staging/cell_files.cc decides from the first 100 rows whether an argument names
files, and nothing else compares a file that a cell names.

## Fix

A member reports each file of its cells that it reads as an ordinary input, which a resume compares.

## Cost

None measured.
