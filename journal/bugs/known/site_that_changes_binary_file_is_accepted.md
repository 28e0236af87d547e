# Site that changes binary file is accepted

Class: wrong answer. Found by: developer, agreement.
Test: `tests/cases/bugs/known/site_that_changes_binary_file_is_accepted.sh`.

## Symptom

One site has an outdated data file, which changes the number in each binary --output-file tenfold.

Expected: every saved file has the value of the master's data, or the job has a nonzero status.

Observed: status 0, and about half of the files come from the outdated data.

## Cause

The check of a site compares a binary file by its checksum, and a difference gives only a warning.

## Fix

Open: a checksum cannot tell other data from rounding or an embedded time stamp, so failing the site would refuse
correct runs.

To avoid it: save the important numbers as arrays or columns too.

## Cost

Unknown.
