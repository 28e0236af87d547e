# Element placeholder reaches model as text

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/studies/element_placeholder_reaches_model_as_text.sh`.

## Symptom

The model read `{runoff.flow[2]}` as 0.

## Cause

As in element_placeholder_is_passed_as_text.md.

## Fix

The same.

## Cost

None.
