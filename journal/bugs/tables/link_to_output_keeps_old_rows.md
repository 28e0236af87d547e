# Link to output keeps old rows

Class: wrong answer. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/tables/link_to_output_keeps_old_rows.sh`.

## Symptom

A model appends one line for each day to flow.txt, a declared output, and then sums that file. It has run once in its
directory, which is the shared input and has the link latest.txt -> flow.txt. Nothing reads the link.

Expected: the old flow.txt is left out (docs/table-members.md), so each total is that of the member's own days.

Observed: A shared input has a link (latest.txt) to a declared output, to which the model appends: the old output is
staged, and every result includes its rows (153 for 3), status 0.

## Cause

src/table/member/staging/scratch_directory.cc, AddLinks and ClaimInputTarget (afb1797e).

## Fix

A member fails if such an output has grown and still begins with its old contents, unless the observer has seen it
truncated. The message says to remove the file or the link. Leaving the old output out instead would give a cold start
in files/link_to_old_output_dangles.

## Cost

Such an output is read up to twice more for each member.
