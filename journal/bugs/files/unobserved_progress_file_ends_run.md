# Unobserved progress file ends run

Class: other. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/unobserved_progress_file_ends_run.sh`.

## Symptom

Without the observer, every tenth member overwrites a progress file, which is left from an earlier run. No member reads
the file, and nobody else changes it. CONTROL=1 starts without the progress file.

Expected: status 0, with every member saved.

Observed: status 2, "this run differs from revision 1 ... file progress.txt (modified ...)".

## Cause

PresumedInputs::UpdateEntry takes each absolute path in a script for an input, unless the file changes during the
worker's first attempt or only grows.

## Fix

A path that follows `>` or `tee` in the command or its script is no input. One that members overwrite now and then by
other means still ends the run: without the observer, that cannot be told from an edit.

## Cost

None known; not measured.
