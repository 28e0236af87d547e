# Run time before its unit fails site

Class: other. Found by: work on the code (agreement).
Test: `ValueSampleTest.BuildsHostsAndTimesAreNoDifference`.

## Symptom

SWMM prints `completed in 0.00 seconds`, or `1.00` if the clock's second has changed. That refused a correct site in 7
of 60 runs.

## Cause

Only the words before a number could mark it as a run time, and equal repetitions made it look like a result.

## Fix

A unit of time after the number counts as the end of its label.

## Cost

None.
