# Overflow in first row is dropped

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/tables/overflow_in_first_row_is_dropped.sh`.

## Symptom

A first row that begins with the overflow `##` is dropped as a comment.

## Cause

Above the first row, two `#` always began a comment.

## Fix

They may be an overflow unless some row has a wider first cell. The member then fails, and the message names `comment=##`.

## Cost

A comment such as `## 2020` above rows of two narrow cells needs that key.
