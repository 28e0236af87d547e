# Copy with own job directory loses secret

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/copy_with_own_job_directory_loses_secret.sh`.

## Symptom

The user copies a stopped job's output directory, and resumes the copy with the job directory inside it: `metacomm run
--job out_copy/job --output out_copy`. CONTROL=1 moves the directory instead.

Expected: status 0, and 6 results in the copy.

Observed: status 3, "open .../job/secret: No such file", on each repetition too.

## Cause

ContinueJob calls SeparateCopy, which removes the secret and the authority's certificate. PrepareLaunch
(supervisor/run.cc) then calls ImportJobFiles, which reads them from that directory.

## Fix

ImportJobFiles does nothing if both directories are the same.

## Cost

None measured.
