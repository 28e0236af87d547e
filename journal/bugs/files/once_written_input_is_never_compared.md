# Once written input is never compared

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/once_written_input_is_never_compared.sh`.

## Symptom

A first wrapper edits the project's parameter file in place, and is refused for the conflict. The user restores the
file, makes the wrapper only read it, and continues with --recompute. Later the user edits the file and appends rows.

Expected: status 2, with the name of the file. No unit of this revision has written it.

Observed: status 0 without a warning. The first rows have the old parameter and the others the new, in one revision.

## Cause

A mark in workers/file-writers has no revision and no stamp, and FileRules::FindInputDigest takes any marked path for an
output. So the file is no input for the rest of the job, whoever has written it since.

## Fix

A writer's mark has its revision and the stamp that the attempt left. It exempts the file only in that revision, and
while the stamp is the same. The master's list of outputs also ends with the revision.

## Cost

None.
