# Brief quota of other process truncates result

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/faults/brief_quota_of_other_process_truncates_result.sh`.

## Symptom

Another process uses up the quota of bytes for under a second. The model ignores a failed write, prints nothing, and
exits with 0. Its incomplete output is saved. So it is without the observer, or if `ftruncate` or closing a removed
file frees the space.

## Cause

No probe falls into that time.

## Fix

[Observed or declared](../../observed_or_declared.md): with under 1 GiB left, the observer sees the result of each write.

## Cost

None.
