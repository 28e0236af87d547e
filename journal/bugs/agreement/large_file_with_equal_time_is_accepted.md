# Large file with equal time is accepted

Class: wrong answer. Found by: developer.
Test: `tests/cases/bugs/agreement/large_file_with_equal_time_is_accepted.sh`.

## Symptom

Two sites' copies of a file above 1 GiB differ in their contents, but not in size or modification time. The checked unit does not depend
on the difference. Results came from the other copy, with status 0.

## Cause

The digest of such a file covers only its size and modification time.

## Fix

Open: a full digest would make each host read the whole file before its first result, and would differ from the digests in stored runs.
A digest of samples would miss a local edit.

To avoid it: compare the copies with `sha256sum`.

## Cost

None.
