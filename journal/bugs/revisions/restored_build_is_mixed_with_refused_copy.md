# Restored build is mixed with refused copy

Class: wrong answer. Found by: work on the code (review of pinned code).
Test: `tests/cases/bugs/revisions/restored_build_is_mixed_with_refused_copy.sh`.

## Symptom

A member is refused for using a postprocessor of a later build than the pinned solver. The user restores the old
build, as advised. Members then run the old solver with the new postprocessor, with status 0.

## Cause

The refused attempt had pinned the new postprocessor, so the restored one counted as a change.

## Fix

Such a copy is marked as rejected, and never replaces its original. The master still compares that file.

## Cost

A further rebuild of that file ends the run.
