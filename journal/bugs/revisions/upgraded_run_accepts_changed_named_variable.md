# Upgraded run accepts changed named variable

Class: wrong answer. Found by: a trial (operator).
Test: `tests/cases/bugs/revisions/upgraded_run_accepts_changed_named_variable.sh`.

## Symptom

A table run of release 0.4.0 was computed with RAIN_SCALE=2, which its script names. After the upgrade, it is resumed
from a shell with RAIN_SCALE=3. The members leave files outside their scratch directories, so no unit is compared. The
resume has status 0 and only warns, and one revision has results of both values.

## Cause

Such a run has no recorded environment, so the first worker's values were taken.

## Fix

The named variables are compared with the digests in the logged contexts.

## Cost

None.
