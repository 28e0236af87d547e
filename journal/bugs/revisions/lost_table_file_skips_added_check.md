# Lost table file skips added check

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/lost_table_file_skips_added_check.sh`.

## Symptom

A finished table run is restored from a backup of log/, job/ and run_id.json, so it lacks table.bin, which `run` is to
rewrite. That resume also has a new --check, which one saved result does not pass.

Expected: status 2, for the check or for the missing file.

Observed: status 0 without a message. The result stays saved, and every later resume takes the check for applied.

## Cause

The log does not record the checks, and InstallTableJob in table/member/table_resume.cc applies them only if it can read
the previous table.bin. FindRowsWithChangedFiles is skipped in the same way.

## Fix

The job's attributes in the log have the checks that the saved results have passed.

## Cost

None measured.
