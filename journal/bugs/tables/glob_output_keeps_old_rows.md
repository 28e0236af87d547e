# Glob output keeps old rows

Class: wrong answer. Found by: a trial (everyday use).
Test: `tests/cases/bugs/tables/glob_output_keeps_old_rows.sh`.

## Symptom

A model appends to an output that a wildcard declares, and its directory has an old version. Every result begins with
the old rows.

## Cause

A file that matches a wildcard is staged, since it may be an input. Only old outputs behind links were checked for
appends.

## Fix

The check also covers the file of an `--output-column` or `--output-array`, so the member fails and names the file. A
wildcard of `--output-file` also matches inputs to which a wrapper appends its parameters. Those files are saved as a
`cp -a` copy would have them.

## Cost

Staged files that match such a wildcard are read once more for each member.
