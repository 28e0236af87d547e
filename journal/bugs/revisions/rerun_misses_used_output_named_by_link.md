# Rerun misses used output named by link

Class: other. Found by: developer, members.
Test: `tests/cases/bugs/revisions/rerun_misses_used_output_named_by_link.sh`.

## Symptom

`metacomm rerun` reports the output of files/used_output_named_by_link_is_missing as missing.

## Cause

A worker repeats such an attempt with the link. `rerun` keeps its directory, and so repeats nothing.

## Fix

Open. No fix has been tried. The kept directory has the output by its real name.

## Cost

None.
