# One column table loses first member

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/one_column_table_loses_first_member.sh`.

## Symptom

Promise: each row is one unit, numbered from 0; an ambiguous table is refused.

Expected: a table with the header "storm" and three labels that contain a space has three members, or is refused.

Observed: if the command uses only {unit_id} or {seed}, the header is skipped as a title, and the first row becomes a
header of two columns. Two members run, with exit status 0 and no warning. Each label is exported with the result of the
row above it. A column of dates with times has the same effect. If only later labels have a space, all rows above those
are lost.

## Cause

DetectLayout in src/table/input/record_reader.cc prefers any layout of several columns, and TableParser::CheckTitle
accepts a line of one cell above it. Confirmed by the control.

## Fix

Without a used name, a one-cell line above a header that is split by spaces, semicolons or bars is a title only if that
header is words above numbers.

## Cost

Other such tables need `--header-line`.
