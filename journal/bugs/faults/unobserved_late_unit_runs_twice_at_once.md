# Unobserved late unit runs twice at once

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/faults/unobserved_late_unit_runs_twice_at_once.sh`.

## Symptom

On the system calls of Linux 3.10, each member builds a series in its own file outside the scratch directory, and prints
its sum. One member takes much longer than the others.

Expected: every sum is right, or the job has a nonzero status.

Observed: status 0. A copy of the late member truncates and appends to the same file, and the saved sum is wrong.

## Cause

Only the observer sets has_side_effects, so ensemble/master/leases/ copies the late units of an unobserved site.

## Fix

Unobserved workers report that to their dispatcher. Their site's units get no concurrent copy, from the master or the
dispatcher; a hung one is ended as with side effects.

## Cost

A late unit at an unobserved site is not overtaken by a copy.
