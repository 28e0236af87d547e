# Edit reaches results through cache

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/edit_reaches_results_through_cache.sh`.

## Symptom

Members share a cache that the first of them derives from forcing.txt and installs by a rename, as files.md allows. A
member fills it again if it is older than forcing.txt. The user edits forcing.txt during the run, gets status 2,
restores the file as the message says, and resumes.

Expected: every result has the original forcing, or the resume is refused.

Observed: the resume has status 0 and no warning. Members that ended before the one that had filled the cache are saved
with the edited forcing.

## Cause

FileRules::FindInputDigest ignores a file with a writer mark, so the readers of the cache report no input. Only the
member that has filled the cache reports forcing.txt, when it ends.

## Fix

A mark records whether another unit has read the contents, and whether units have left different contents at the path.
Reading such a file without writing it, and without a lock, is a conflict. A rename decides that before any reader sees
the new contents. Python, and programs with `plan_next_round` or `handle_result`, are exempt, since
their units may pass files to later rounds.

## Cost

After such an edit, the user must remove the cache too. A cache whose bytes differ at each filling is refused if it is
filled again.
