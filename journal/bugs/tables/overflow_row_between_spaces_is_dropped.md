# Overflow row between spaces is dropped

Class: wrong answer. Found by: tester, real files.
Test: `tests/cases/bugs/tables/overflow_row_between_spaces_is_dropped.sh`.

## Symptom

`Q`, `1.0`, `####`, `3.0` gives two values, with status 0. So does `#### 3.0` among rows of two cells.

## Cause

An overflow was refused only before a delimiter other than a space, so that `### 2020` could be a heading.

## Fix

A line that starts with `##` fails if it has the form of one of the file's rows: as many cells, or as many bytes, and no word where a
value would be saved. `comment=` declares it a comment.

Refusing every such line would end 0.4.0's rules between blocks, which cannot be rows. Above the first row, two equal lines of `#`
around a comment or the header stay a banner.

## Cost

`### 2020` among rows of two numbers now needs `comment=###`. A file with `##` is split into cells once more.
