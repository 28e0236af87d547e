# Short lived version file changes result

Class: wrong answer. Found by: tester, known bugs.
Test: `tests/cases/bugs/known/short_lived_version_file_changes_result.sh`.

## Symptom

A shim selects its program by an optional .python-version. The user creates that file and removes it again while one
member runs.

Expected: every result is that of the default version, or the job has a nonzero status.

Observed: status 0 without a warning, and that member has the other version's result.

## Cause

Suspected: the new path makes the context pending (InputFileMonitor::FindChangedPath), but the check repeats another
unit after the file is gone. It agrees, and so accepts the result that had read the file.

## Fix

Open.

## Cost

Unknown.
