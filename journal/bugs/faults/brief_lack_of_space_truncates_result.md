# Brief lack of space truncates result

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/faults/brief_lack_of_space_truncates_result.sh`.

## Symptom

A member's temporary file uses up the quota of bytes. The model ignores a failed write and removes that file. Its
incomplete output is saved.

## Cause

The worker tries a write only once a second.

## Fix

The observer tries one before the removal; see faults/brief_quota_truncates_result.

## Cost

See there.
