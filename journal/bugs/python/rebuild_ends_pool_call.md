# Rebuild ends pool call

Class: other. Found by: developer, members.
Test: `tests/cases/bugs/python/rebuild_ends_pool_call.sh`.

## Symptom

The user replaces the program that the units of a running `Pool.map` start. The call ends with RefusedError, as in
release 0.3.0.

## Cause

The copies of revisions/rebuild_ends_python_job are not used in a `Pool`.

## Fix

Open. A script may rebuild its model between two calls, and must then get the new build
(`test_pool_runs_the_build_that_precedes_each_call`). A worker does not know when its unit was submitted, so with copies
it would give that script the old build's numbers. A fix needs one set of copies for each call.

To avoid it: build elsewhere, or use `metacomm.map`.

## Cost

None.
