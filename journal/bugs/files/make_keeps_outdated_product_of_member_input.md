# Make keeps outdated product of member input

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/files/make_keeps_outdated_product_of_member_input.sh`.

## Symptom

Each member's directory comes with --input. The wrapper runs `make`, which derives grid.txt from dem.txt. The user has
corrected dem.txt since grid.txt was made.

Expected: the values of the same wrapper in the directory itself, where make rebuilds grid.txt; or a refusal.

Observed: status 0, and every result comes from the outdated grid.txt.

## Cause

The files of `--input` have the time of staging, so grid.txt is not older than dem.txt.

## Fix

A unit's input carries the order of its files' modification times, and the worker dates the files in that order. The
master hashes the input without it, so existing runs and copies of the files resume as before.

## Cost

One more `stat` for each file, and one more copy of the input in the master's memory while it is hashed.
