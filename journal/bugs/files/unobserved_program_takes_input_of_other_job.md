# Unobserved program takes input of other job

Class: other. Found by: a trial (member files).
Test: `tests/cases/bugs/files/unobserved_program_takes_input_of_other_job.sh`.

## Symptom

With observe = false, two jobs of one C program run in one directory, with dry.txt and wet.txt. The first is cancelled,
wet.txt is edited, and the first is resumed.

Expected: the resume succeeds, since its units never read wet.txt.

Observed: observe = false, two C jobs in one directory: after an edit of the OTHER job's input, the resume is refused
with 'file wet.txt (modified)'.

## Cause

watched_inputs.cc TakeFiles: any process's reads during three successive attempts make a file an input (a13ab319).

## Fix

The inference from inotify events is removed.

## Cost

Four cases without the observer are open again; see files/conflict_without_observer_is_missed.
