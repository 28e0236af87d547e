# Time series refuses members that agree

Class: other. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/results/time_series_refuses_members_that_agree.sh`.

## Symptom

Two members save 2 time steps at 3 gauges, and a third at 2 gauges. The user selects the first two with --units.
CONTROL=1 gives the third member 3 gauges.

Expected: v(realization, time, 3 gauges), as without the third member.

Observed: "the members differ in the shape of v; select members that agree", which they do. No selection passes. (0.3.0
gave the flattened array a time axis of 6 steps.) The summary of that selection is flat too.

## Cause

RunResults::RestrictLayouts keeps the flattening and kOwnShapeAttribute that UniteLayouts chose for all units.

## Fix

For `--time-series`, `RunResults::RestoreShapes` unites the shapes of only the selected results.

## Cost

None measured.
