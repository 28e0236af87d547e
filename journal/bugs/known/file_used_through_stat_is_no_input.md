# File used through stat is no input

Class: wrong answer. Found by: tester, known bugs.
Test: `tests/cases/bugs/known/file_used_through_stat_is_no_input.sh`.

## Symptom

The model opens a levee if a marker file exists. The user creates it between a cancellation and the resume.

Expected: every result is that without the marker, or the resume has a nonzero status.

Observed: status 0 without a warning, with both kinds of results in one revision.

## Cause

The filter of ensemble/observer/system_calls.cc stops at no `stat` or `access`, and a resume that finds no changed input
repeats no saved unit.

## Fix

Open.

## Cost

Unknown.
