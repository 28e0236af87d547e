# Short lived version file changes result

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/short_lived_version_file_changes_result.sh`.

## Symptom

A shim selects its program by an optional .python-version. The user creates that file and removes it again while one
member runs.

Expected: every result is that of the default version, or the job has a nonzero status.

Observed: status 0 without a warning, and that member has the other version's result.

## Cause

The new path makes the context pending, but the check repeats another unit after the file is gone. It agrees, and so
accepts the result that had read the file.

## Fix

An agreed check of a new or removed file begins a generation. Results of earlier generations that have such a file are
computed again, unless a later one has shown that the file is still there.

## Cost

The units that have read a new file before the end of its check run twice, at most three times per master. Files that
appended units find at the launch are exempt.
