# Stale output with tested marker is saved

Class: wrong answer. Found by: tester, member files.
Test: `tests/cases/bugs/observation/stale_output_with_tested_marker_is_saved.sh`.

## Symptom

Members take turns in one directory under flock. For every fifth, the model stops early with status 0. The wrapper tests
for done.txt, which is as stale as out.txt.

Expected: no member is saved with another's value, or the job has a nonzero status.

Observed: Other form of the same: the wrapper tests [ -e done.txt ] (or runs ls -l), status 0 and 6 of 30 results are
another member's. Also missed if fast members put out.txt in place by rename.

## Cause

file_rules.cc HasReadKeyOf takes any tested file of the same writer for a cache key; MoveEntry is_concurrent for the
rename.

## Fix

Open.

## Cost

Unknown.
