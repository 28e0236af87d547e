# Upgraded run changes footer

Class: wrong answer. Found by: a trial (upgrades).
Test: `tests/cases/bugs/tables/upgraded_run_changes_footer.sh`.

## Symptom

A run of release 0.3.0 has `footer=2`, and an empty line in that footer. After the upgrade, the remaining members save a
number of the footer as data, in the same revision.

## Cause

`footer` now counts empty lines, and did so for a stored run too.

## Fix

A run that an earlier release began keeps that release's count.

## Cost

One more byte in the workers' shared input.
