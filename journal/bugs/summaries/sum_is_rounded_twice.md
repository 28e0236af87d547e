# Sum is rounded twice

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/sum_is_rounded_twice.sh`.

## Symptom

A sum was one unit in the last place off.

## Cause

Only its four leading digits were read, and then rounded again.

## Fix

`GetRoundedSum` adds digits until the first inexact step, and decides a tie by the next one that is not 0.

## Cost

None.
