# Footer drops data rows

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/footer_drops_data_rows.sh`.

## Symptom

Promise: docs/table-outputs.md, `skip` and `footer` are the numbers of lines to ignore at the start and end.

Expected: footer=2 ignores an empty line and the message after it, as skip=2 does at the start, or the member fails.

Observed: empty lines are not counted, so each one in the footer removes a row of data. The member is saved without its
last values, with exit status 0.

## Cause

ReadTextArray in src/table/output/text/text_reader.cc trims all whitespace before each line that it removes. Confirmed
by the control.

## Fix

`footer` counts physical lines, after the final empty ones.

## Cost

A declaration that relied on uncounted empty lines needs a larger `footer`.
