# Full site directory hides conflict

Class: wrong answer. Found by: a tester (core).
Test: `tests/cases/bugs/files/full_site_directory_hides_conflict.sh`.

## Symptom

The site's directory is full, so no writer leaves a mark, and members save each other's values.

## Cause

`WriteSlot` ignored its failure.

## Fix

The table of marks is allocated when the observer starts. An attempt whose mark is lost all the same is a fault of the host.

## Cost

2 MiB in each site directory.
