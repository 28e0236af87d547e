# Restored build is mixed with refused child copy

Class: wrong answer. Found by: a trial (rebuilds).
Test: `tests/cases/bugs/revisions/restored_build_is_mixed_with_refused_child_copy.sh`.

## Symptom

As in revisions/restored_build_is_mixed_with_refused_copy, for the programs that Python units start.

## Cause

Only `InstalledCode` rejected the copy of a later build.

## Fix

`ChildCode` does so too, and substitutes no rejected copy.

## Cost

A further rebuild of that file ends the run.
