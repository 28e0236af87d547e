# Header with units selects other column

Class: wrong answer. Found by: a trial (everyday use).
Test: `tests/cases/bugs/tables/header_with_units_selects_other_column.sh`.

## Symptom

Under the aligned header `Time  Stage  Flow (m3/s)`, with times such as `2020-05-01 06:00`, `column=Flow` saves the
stages.

## Cause

The header and the rows have equally many words, and only that was compared.

## Fix

The text is also divided at runs of several spaces. If that fits every row and gives another column, the member fails
and asks for the column's number. A text with single spaces throughout has no such second reading.

## Cost

The comparison ends at the first row that does not fit.
