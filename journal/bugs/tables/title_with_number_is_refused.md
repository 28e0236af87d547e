# Title with number is refused

Class: other. Found by: a trial (fixes of parsers).
Test: `TableParserTest.TitleMayHaveANumber` in `src/table/input/parser/table_parser_test.cc`.

## Symptom

The title `Experiment 12` above two columns of numbers is refused as a row.

## Cause

MayBeRow needs only one number above a column of numbers.

## Fix

Between spaces, a row needs more numbers than words above the columns of numbers.

## Cost

None measured.
