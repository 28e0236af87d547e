# Large input with same time is not compared

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/large_input_with_same_time_is_not_compared.sh`.

## Symptom

A terrain file above 1 GiB (sparse here) is corrected in place between a cancellation and the resume, by a tool that
preserves its modification time.

Expected: every result has the first version's value, or the resume has a nonzero status.

Observed: status 0 without a warning, with the values of both versions in one revision.

## Cause

The digest of a file above 1 GiB has only its size and modification time, and a new change time causes no check.

## Fix

The change time of such a file is reported as a listing, whose change makes a later launch check a saved unit. A digest
of the contents would differ from those in existing logs. A change during a launch, or one that the checked unit does
not depend on, is still missed.

## Cost

One check after a copy or chmod of the file.
