# File used through stat is no input

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/file_used_through_stat_is_no_input.sh`.

## Symptom

The model opens a levee if a marker file exists. The user creates it between a cancellation and the resume.

Expected: every result is that without the marker, or the resume has a nonzero status.

Observed: status 0 without a warning, with both kinds of results in one revision.

## Cause

The filter of ensemble/observer/system_calls.cc stops at no `stat` or `access`, and a resume that finds no changed input
repeats no saved unit.

## Fix

The filter stops at `stat` and `access`. The existence and size of a tested path is reported as a listing, whose change
makes a later launch check a saved unit. Treating it as an input would refuse every program that waits for a marker
file. A change during a launch, or one that the checked unit does not depend on, is still missed.

## Cost

A stop for each such call, and up to 5,000 records for each worker.
