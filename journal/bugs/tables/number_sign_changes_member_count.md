# Number sign changes member count

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/number_sign_changes_member_count.sh`.

## Symptom

Promise: each row is one unit, and comments are skipped; an ambiguous table is refused.

Expected: a row whose quoted first cell is "# 3 gauge" is a member, and a row that is commented out as #0.6,3 is none. A
refusal is right too.

Observed: the quoted row is dropped, and the commented row runs, so all later unit ids shift. The comment "#too high,
see notes" runs as a member too. The exit status is 0, and there is no warning.

## Cause

TableParser::ReadRows in src/table/input/parser/table_parser.cc tests the unquoted cell for "# ", and takes "#" without
a space for a comment only in a line of one cell. Confirmed by the control.

## Fix

A quoted cell beside other cells starts no comment. Rows that start with `#` are refused if only some do.

## Cost

Such a table needs quotes or `--text-column`.
