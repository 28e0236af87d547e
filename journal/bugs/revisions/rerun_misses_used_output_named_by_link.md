# Rerun misses used output named by link

Class: other. Found by: work on the code (members).
Test: `tests/cases/bugs/revisions/rerun_misses_used_output_named_by_link.sh`.

## Symptom

`metacomm rerun` reports the output of files/used_output_named_by_link_is_missing as missing.

## Cause

A worker repeats such an attempt with the link. `rerun` keeps its directory, and so repeats nothing.

## Fix

`rerun` empties its directory and repeats the attempt, in the same loop as a worker.

## Cost

None.
