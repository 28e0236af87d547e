# Stale output of previous unit is saved

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/stale_output_of_previous_unit_is_saved.sh`.

## Symptom

Members take turns in one project directory. For every fifth, the model stops early with status 0.

Expected: no member is saved with another member's value, or the job has a nonzero status.

Observed: status 0, and each such member saves the previous member's output.

## Cause

FileRules::ReadFile and FindInputDigest in ensemble/observer/file_rules.cc accept the read of a file whose writer mark
names another unit, if the reader has not written it too.

## Fix

A mark records whether another unit has read the contents, and whether units have left different contents at the path.
Reading such a file without writing it, and without a lock, is a conflict. If only one unit had written the file by
then, it looks like a cache, and the result is saved; the next writer of other contents then ends the run.
Programs with `plan_next_round` or `handle_result`, are exempt, since their units may pass files to later
rounds (`test_units_may_pass_files_to_later_rounds`).

## Cost

Two digests for each overwrite of another unit's file, until the contents differ.
