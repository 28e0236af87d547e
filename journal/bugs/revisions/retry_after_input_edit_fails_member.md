# Retry after input edit fails member

Class: other. Found by: work on the code (master).
Test: `tests/cases/bugs/revisions/retry_after_input_edit_fails_member.sh`.

## Symptom

While a job runs, the user corrects the `--input` file of a saved member, and retries it. The member fails, and the run has
status 1.

## Cause

The master withholds an input that was modified after its start, as docs/table-members.md says.

## Fix

None is needed: the new file would mix two versions in one revision. The failure is explicit, and the test shows that a
resume with `--accept-changes` computes the member.

## Cost

None.
