# Missing text that parses as number is ignored

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/missing_text_that_parses_as_number_is_ignored.sh`.

## Symptom

A model has a second marker of missing values, so the output declares missing=-999,missing_text=-888:Infinity. Both are
accepted, and both are ignored: the member saves -888 and inf as values, with status 0.

## Cause

TextReading::AppendNumber (src/table/output/text/text_reader.cc) looks at missing_texts only if a cell is no number.

## Fix

A cell is compared with missing_text first, also by value.

## Cost

None.
