# Unfinished copy mixes child programs

Class: wrong answer. Found by: work on the code (review of pinned code).
Test: `tests/cases/bugs/revisions/unfinished_copy_mixes_child_programs.sh`.

## Symptom

As in revisions/rebuild_during_last_units_mixes_child_programs, with large programs.
Results of Python units are of neither build.

## Cause

One worker makes each copy, and the others do not wait. They took a file without a finished copy for one that is not
pinned.

## Fix

While a copy is being made, `CodePin::IsLaterVersion` uses the original's version. `ChildCode` also remembers a file
whose copy is unfinished.

## Cost

None.
