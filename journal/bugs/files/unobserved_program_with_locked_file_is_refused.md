# Unobserved program with locked file is refused

Class: other. Found by: a trial (fixes of observation).
Test: `tests/cases/bugs/files/unobserved_program_with_locked_file_is_refused.sh`.

## Symptom

observe = false, C units read a named best.txt under flock and sometimes update it: status 2, 'file best.txt
(modified)'. It passes with the observer.

## Cause

watched_inputs.cc TakeFiles: a named file stays an input although the units write it (a13ab319).

## Fix

The inference from inotify events is removed.

## Cost

Four cases without the observer are open again; see files/conflict_without_observer_is_missed.
