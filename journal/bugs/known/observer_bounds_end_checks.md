# Observer bounds end checks

Class: wrong answer. Found by: developer, members.
Test: `test_edit_of_one_of_many_cached_files_reaches_the_next_call`, `FilesThatExceedABatchFollowInLaterOnes`,
`ChecksANewCommonFileAfterAnyNumberOfOtherNewFiles` and `EachAttemptReportsTheLastStateOfAnyNumberOfTestedPaths`.

## Symptom

K16. A `Pool` worker that had cached over 256 files kept an old version after an edit. Files beyond 3 MiB in a batch, or
beyond 20,000 in a process, were not reported. Neither were tested paths beyond 5,000, and new files caused no check
after the third.

## Cause

Each bound dropped what exceeded it.

## Fix

A Python worker drops its caches once it has too many files to check. Later batches carry the files that do not fit; if
200,000 are waiting, the site is reported as unobserved. Tested paths have no bound. After three checks, a new file
causes one once a second batch has it. A descriptor beyond 2,000 stops already counted as read.

## Cost

A Python worker whose units read their own files imports the script's modules again after each 2,048 files. Files that
wait at a worker's last batch are still not reported.
