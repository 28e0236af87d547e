# Brief quota truncates result

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/faults/brief_quota_truncates_result.sh`.

## Symptom

K26. The scratch file system's quota is exceeded for under a second. The model ignores the failed write, prints nothing,
and exits with 0. Its incomplete output is saved.

## Cause

The worker tries a write once a second, and `statvfs` shows no quota.

## Fix

The observer takes the result of each call that creates a file or directory in the member's own directories. It also
tries a write before the member frees 16 KiB there (faults/brief_lack_of_space_truncates_result). After ENOSPC or EDQUOT,
a successful attempt is repeated, and saves no further checkpoint. See
faults/brief_quota_of_other_process_truncates_result for what remains.

## Cost

One more stop for each created file, and a write of 16 KiB for each removed file of that size or more.
