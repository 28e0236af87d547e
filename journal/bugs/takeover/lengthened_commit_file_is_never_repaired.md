# Lengthened commit file is never repaired

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/lengthened_commit_file_is_never_repaired.sh`.

## Symptom

While a job is stopped, its file log/commit is damaged so that it is longer than before: a block of 4096 zeros. The job
is resumed.

Expected: once the master has saved more results, an export has them.

Observed: exports stay at the latest checkpoint for the rest of the job's life, with no warning, while `status` counts
on.

## Cause

LogDirectory::WriteCommitPoint in result_log/storage/log_directory.cc overwrites the first 44 bytes and never truncates,
but ReadFileBody verifies the checksum of the whole file. No commit point is readable again.

## Fix

Readers use only the first 44 bytes of the file.

## Cost

None measured.
