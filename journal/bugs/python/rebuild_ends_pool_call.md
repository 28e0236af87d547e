# Rebuild ends pool call

Class: other. Found by: work on the code (members).
Test: `tests/cases/bugs/python/rebuild_ends_pool_call.sh`.

## Symptom

The user replaces the program that the units of a running `Pool.map` start. The call ends with RefusedError, as in
release 0.3.0.

## Cause

The copies of revisions/rebuild_ends_python_job are not used in a `Pool`.

## Fix

Each call of a `Pool` has [a snapshot](../../code_snapshot.md) of its code.

## Cost

None.
