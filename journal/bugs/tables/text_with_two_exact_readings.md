# Text with two exact readings

Class: wrong answer (K27). Found by: work on the code (formats).
Test: `DeclarationSettlesTextWithTwoExactReadings` and `CommaHasOneMeaning` in `src/table/output/text/text_reader_test.cc`.

## Symptom

Without a header or a declaration, fixed-width fields that touch in every row are read as one number, and a last column
that is empty in every row is dropped. Decimal commas between comma delimiters give twice the numbers, and a file that
is cut at a line end passes.

## Cause

Each such file equals, byte for byte, an ordinary file with the reading that it gets: a column of integers, rows that
end with a delimiter, a CSV of integers, a shorter series.

## Fix

Inherent: refusing them would refuse those ordinary files. `widths` and `shape` give the other reading, or the refusal.

## Cost

None.
