# Added check with warning rejects results

Class: other. Found by: a trial (file formats).
Test: `tests/cases/bugs/revisions/added_check_with_warning_rejects_results.sh`.

## Symptom

Promise: a check that is added on a resume applies to the saved results; only those that do not pass are computed
again.

Expected: a check that exits with status 0 passes on saved results, as it does in a new run, or the message names its
standard error as the cause.

Observed: a check that prints a warning to its standard error rejects every saved result. The message says that the
result does not pass, omits that output, and recommends --accept-changes, which discards them all.

## Cause

RunCheckCommand in src/cli/launch/saved_result_check.cc requires an empty standard error. Confirmed by the control.

## Fix

The refusal quotes the standard error as its cause, and names the remedies. It still counts as a failure: `! grep ERROR
model.lst` has status 0 if that file was not saved.

## Cost

None measured.
