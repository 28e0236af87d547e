# Checkpoint replaces link by directory

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/checkpoint_replaces_link_by_directory.sh`.

## Symptom

A model writes each state to restart/step_N, and points the symbolic link restart/latest at it with `ln -sfn`. Its
result is the latest state. Its worker is killed at step 3 of 6.

Expected: the result is 6, as without a kill; a refusal of the link is also acceptable.

Observed: the result is 3, with status 0. In the continued attempt, restart/latest is a directory with a copy of step 3,
so `ln -sfn` creates its links inside it.

## Cause

ListMatchingFiles (table/output/file_set.cc) follows symbolic links, and ArchiveEntry
(table/member/checkpoint_archive.cc) can hold only regular files. Confirmed by the file type that each attempt records.

## Fix

The archive has an optional trailer with links and directories. What a link names inside the scratch directory is
archived too.

## Cost

A format extension; archives of release 0.3.0 are still read.
