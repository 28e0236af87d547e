# Quoted comment runs as member

Class: wrong answer. Found by: a trial (fixes of parsers).
Test: `TableParserTest.CommentNeitherAddsNorDropsAMember` in `src/table/input/parser/table_parser_test.cc`.

## Symptom

In a table of one column, the line `"# note, one"` runs as a member.

## Cause

A spreadsheet quotes both a comment and a cell that have a comma, and ReadRows takes both for cells.

## Fix

The line is refused like others that may be a comment or a row.

## Cost

Such a comment must lose its quotes, and such a row needs `--text-column`.
