# Unobserved replaced directory is missed

Class: wrong answer. Found by: a trial (fixes of observation).
Test: `tests/cases/bugs/files/unobserved_replaced_directory_is_missed.sh`.

## Symptom

observe = false, mv data data.old; mv corrected data during a table run: status 0, 10 of 20 results from the new file.
The build before a13ab319 refuses it (0.3.0 misses it too).

## Cause

file_watcher.cc: the watch follows the old inode (no IN_MOVE_SELF, nor a comparison of inodes for renamed ancestors),
HasAllEventsOf stays true, and PresumedInputs::ReportFiles takes the file for unread.

## Fix

The inference from inotify events is removed.

## Cost

Four cases without the observer are open again; see files/conflict_without_observer_is_missed.
