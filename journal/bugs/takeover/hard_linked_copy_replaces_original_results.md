# Hard linked copy replaces original results

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/hard_linked_copy_replaces_original_results.sh`.

## Symptom

A backup that was made with `cp -al` loses its results when the original runs with `--recompute`, and the reverse.

## Cause

The log's segments, `commit` and `index`, and the spools, are written in place, also if they have other hard links.

## Fix

`FileSystem::OpenFile` replaces a file that has several links with a copy before it opens it for writing.

## Cost

One `stat` for each file that is opened for writing. A resume of a hard-linked directory copies the last segment, at
most 1 GiB.
