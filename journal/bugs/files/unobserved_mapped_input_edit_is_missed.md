# Unobserved mapped input edit is missed

Class: wrong answer. Found by: a trial (fixes of observation).
Test: `tests/cases/bugs/files/unobserved_mapped_input_edit_is_missed.sh`.

## Symptom

observe = false, members read a named file through a writable mapping (numpy.memmap's default): replacing it during the
run gives status 0 with 10 of 20 mixed. The build before a13ab319 refuses it (0.3.0 misses it too).

## Cause

file_watcher.cc TakeEvents: O_RDWR plus mmap gives only IN_OPEN and IN_CLOSE_WRITE, so was_read stays false.

## Fix

The inference from inotify events is removed.

## Cost

Four cases without the observer are open again; see files/conflict_without_observer_is_missed.
