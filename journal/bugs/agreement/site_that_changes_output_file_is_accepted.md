# Site that changes output file is accepted

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/agreement/site_that_changes_output_file_is_accepted.sh`.

## Symptom

One site has an outdated data file, which changes the numbers in each --output-file tenfold.

Expected: every saved file has the value of the master's data, or the job has a nonzero status.

Observed: status 0 and a warning that the change "may be rounding", with the files of both sites saved.

## Cause

ensemble/context/reproduction.cc never fails a site for a field of bytes.

## Fix

Bytes without control characters are sampled as a text. Numbers that are labelled as a time, a date, a process or a
build are ignored. A binary file still has only its checksum.

## Cost

The compared unit's text files are parsed once for each execution.
