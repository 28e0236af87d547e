# Stale output of model that unlinks is saved

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/stale_output_of_model_that_unlinks_is_saved.sh`.

## Symptom

Members take turns in one project directory. The model unlinks its output just before it writes it, as many writers do.
For every fifth member, it stops early with status 0. CONTROL=1 lets the model truncate its output.

Expected: no member is saved with another member's value, or the job has a nonzero status.

Observed: status 0 without a warning, as with release 0.3.0. Another instance of
files/stale_output_of_previous_unit_is_saved.

## Cause

FileRules::RemoveFile replaces the mark without has_reader and is_varying, and RecordWrite then finds no file to compare
with.

## Fix

A removal keeps the mark's is_varying, and the earlier contents for the comparison with what the attempt writes there.

## Cost

One digest for each removal of another unit's output, until the contents differ.
