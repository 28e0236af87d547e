# Element placeholder is passed as text

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/studies/element_placeholder_is_passed_as_text.sh`.

## Symptom

The model got the text `{runoff.flow[3]}`.

## Cause

A name with brackets was no reference, and so ordinary text.

## Fix

A field's name with an index is refused.

## Cost

None.
