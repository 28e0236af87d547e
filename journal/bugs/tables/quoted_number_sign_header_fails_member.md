# Quoted number sign header fails member

Class: other. Found by: a trial (fixes of parsers).
Test: `TextReaderTest.ReadsColumnByNumber` in `src/table/output/text/text_reader_test.cc`.

## Symptom

An output with the header `"#","Q"` fails with `column=2`.

## Cause

IsComment in text_cells.cc takes every quoted `#` beside other cells for a label.

## Fix

A line is skipped if its first cell is `"#"`, or if it is the first, starts with a quoted `#` and has only words.

## Cost

None measured.
