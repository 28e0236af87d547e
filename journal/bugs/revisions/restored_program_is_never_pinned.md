# Restored program is never pinned

Class: other. Found by: a trial (rebuilds).
Test: `tests/cases/bugs/revisions/restored_program_is_never_pinned.sh`.

## Symptom

A rebuild is refused, and the user restores the old build. A further rebuild then ends the run with status 2 or 3.
Release 0.3.0 saves results of both builds.

## Cause

The rejected copy stays, so the restored program gets none (revisions/restored_build_is_mixed_with_refused_copy).

## Fix

[The snapshot](../../code_snapshot.md) has the code, its links and its names from before the change.

## Cost

Unknown.
