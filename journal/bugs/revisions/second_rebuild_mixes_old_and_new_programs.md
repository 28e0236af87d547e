# Second rebuild mixes old and new programs

Class: wrong answer. Found by: a trial (recovery).
Test: `tests/cases/bugs/revisions/second_rebuild_mixes_old_and_new_programs.sh`.

## Symptom

A solver and a postprocessor are rebuilt twice during a run. After the second time, members combine the old solver
with the new postprocessor, with status 0.

## Cause

`CodePin::IsLaterVersion` read the original's current change time, which no longer described the copy.

## Fix

The change time of the copied version is stored before the copy gets its name.

## Cost

One small file for each copy.
