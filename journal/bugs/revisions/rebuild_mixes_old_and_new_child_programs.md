# Rebuild mixes old and new child programs

Class: wrong answer. Found by: a trial (staging and side effects).
Test: `tests/cases/bugs/revisions/rebuild_mixes_old_and_new_child_programs.sh`.

## Symptom

A Python unit runs a solver, and then a postprocessor. While the first units are between the two, the user rebuilds
both, and changes the unit of their intermediate value from m to cm. Either build gives x. The job keeps the old solver,
but pins the new postprocessor, and returns x / 100 for every row. The self-check only warns.

Expected: the results of one build, as in 0.3.0, or RefusedError.

## Cause

Each file is copied at its first use, which may follow a rebuild. Nothing compared the ages of the copies.

## Fix

`CodePin::IsLaterVersion` finds a copy of a version that was written after another copy was made. `ChildCode` then uses
no older copy, and an attempt that has already used one is repeated. The master sees the changed program, and refuses
the run.

## Cost

A rebuild ends the run if it precedes the first use of one of its programs.
