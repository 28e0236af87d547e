# Where ignores nan marker

Class: wrong answer. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/results/where_ignores_nan_marker.sh`.

## Symptom

An output has missing=nan. The user selects the members with or without a value by comparing it with that marker.
CONTROL=1 uses the marker -9999.

Expected: v=nan selects unit 1 and v!=nan selects unit 0, or the condition is refused.

Observed: status 0; v=nan selects nothing, and v!=nan keeps the missing value.

## Cause

Condition in selection.cc compares with <=>, for which NaN is unordered.

## Fix

For `=` and `!=`, NaN equals NaN.

## Cost

None measured.
