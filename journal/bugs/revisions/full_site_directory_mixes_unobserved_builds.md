# Full site directory mixes unobserved builds

Class: wrong answer. Found by: a tester (core).
Test: `tests/cases/bugs/revisions/full_site_directory_mixes_unobserved_builds.sh`.

## Symptom

Without the observer and without space for a copy, a reinstalled model is used for the later rows.

## Cause

`PinnedExecutable` compared the file only with its copy.

## Fix

Without a copy, it compares the digest from the start of the run, and a change ends the run.

## Cost

None.
