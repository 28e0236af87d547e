# Large shared input is no copy

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/large_shared_input_is_no_copy.sh`.

## Symptom

Two wrappers with a shared input of 300 MB. One compresses it with gzip. The other gives it the name that the model
requires with `ln`; the model updates it under that name, and the wrapper reads it under the first. CONTROL=1 has 3 MB.

Expected: the values of a run in a copy of the directory.

Observed: gzip fails with "has 2 other links", as with release 0.3.0. The second wrapper is saved with the value from
before the update and status 0, where 0.3.0 is correct.

## Cause

Above 256 MiB, members get hard links. CopyOnWrite::PrepareOpen replaces only the name that is opened, which separates
it from the member's other link.

## Fix

The copy before a write replaces all names of the inode in the scratch directory. An open with O_NOFOLLOW, as by gzip,
also gets a copy if the disk has the space.

## Cost

`tar` and `cp -r` cause a copy too.
