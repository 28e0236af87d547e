# Check appends to common file of members

Class: damaged file. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/agreement/check_appends_to_common_file_of_members.sh`.

## Symptom

Each member appends its peak to one common file. The job is cancelled while no member has appended without being saved,
and resumed with another licence server. The check repeats a saved member, whose line is then there twice, with status
0.

## Cause

A file to which two units had appended was excepted from `AppendRedirection`.

## Fix

The exception is removed.

## Cost

A common log no longer shows the check's execution, and a lock on it does not exclude that execution.
