# Text file is saved as raw numbers

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/text_file_is_saved_as_raw_numbers.sh`.

## Symptom

Promise: docs/internals/tables.md, a file that is evidently text is read as raw numbers only with format=raw.

Expected: a text file that is declared with --output-array and type=float fails its member, or gives its numbers.

Observed: if it has no final line end, or a character such as a superscript in its header, and its size is a multiple of
4, its characters are saved as floats, with exit status 0.

## Cause

DescribeOtherFormat in src/table/output/array_reader.cc takes a file for text only if it is ASCII, has at least 16 bytes
and ends with a line feed. Confirmed by the control.

## Fix

Printable UTF-8 that ends with a line of numbers is text too. Printable bytes alone do not suffice, because a few floats
have them by chance.

## Cost

None measured.
