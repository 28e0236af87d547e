# Large file with equal time is accepted

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/agreement/large_file_with_equal_time_is_accepted.sh`.

## Symptom

Two sites' copies of a file above 1 GiB differ in their contents, but not in size or modification time. The checked unit does not depend
on the difference. Results came from the other copy, with status 0.

## Cause

The digest of such a file covers only its size and modification time.

## Fix

In a job of several sites, a large data file also has a listing with a digest of all its bytes, which the master compares between sites.
The file's own digest stays that of its size and time, so stored runs resume, and so does a job that gains a site. Replacing that digest would
have needed a conversion of each logged one, from files that only their sites can read. A digest of samples would miss a local edit.

## Cost

Each site reads such a file once, unless `site_files` names it. A job of one site reads nothing more. Copies still need equal times. Results
that were saved without a full digest, at another path than the checked site's, are still paired by size and time.
