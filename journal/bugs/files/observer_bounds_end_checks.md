# Observer bounds end checks

Class: wrong answer. Found by: work on the code (members).
Test: `test_edit_of_one_of_many_cached_files_reaches_the_next_call`, `FilesThatExceedABatchFollowInLaterOnes`,
`ChecksANewCommonFileAfterAnyNumberOfOtherNewFiles`, `ComparesARecentFileAfterAnyNumberOfOthers` and
`AfterManyTestedPathsOnlyThoseOfTwoAttemptsAreReported`.

## Symptom

K16. A `Pool` worker that had cached over 256 files kept an old version after an edit. Files beyond 3 MiB in a batch,
20,000 in a process or 500,000 in the master were not compared. Neither were tested paths beyond 5,000, and new files
caused no check after the third.

## Cause

Each bound dropped what exceeded it.

## Fix

A Python worker drops its caches once it has too many files to check. Later batches carry the files that do not fit; if
200,000 are waiting, the site is reported as unobserved. The master keeps its first and its latest paths. Beyond their
bounds, a tested path counts once a second attempt has it, and a new file once a second batch has it. A descriptor
beyond 2,000 stops already counted as read.

## Cost

A Python worker whose units read their own files imports the script's modules again after each 256 files. Files that
wait at a worker's last batch are still not reported, and a path that the master has evicted is compared only by a
resume.
