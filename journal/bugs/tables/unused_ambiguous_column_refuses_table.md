# Unused ambiguous column refuses table

Class: other. Found by: a trial (fixes of parsers).
Test: `TableParserTest.UnusedAmbiguousColumnStaysAsWritten` in `src/table/input/parser/table_parser_test.cc`.

## Symptom

A table with decimal commas is refused for `1.234` in a column that no placeholder uses.

## Cause

CheckGroupSeparators checks all columns.

## Fix

An unused column stays as written.

## Cost

None measured.
