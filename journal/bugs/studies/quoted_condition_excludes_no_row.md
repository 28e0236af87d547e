# Quoted condition excludes no row

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/studies/quoted_condition_excludes_no_row.sh`.

## Symptom

`levee != 'breach'` excluded no row.

## Cause

The quotes were part of the text.

## Fix

A quoted operand that no cell equals is refused.

## Cost

None.
