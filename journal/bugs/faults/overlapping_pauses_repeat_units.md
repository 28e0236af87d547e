# Overlapping pauses repeat units

Class: other. Found by: a review (audit of release 0.2.0).
Test: `test_history_that_has_repeated_units_keeps_every_promise`, seed 834010.

## Symptom

K74. A history with only pauses, delays and resets ran 990 executions for 900 units.

## Cause

Probably the pauses of both gateways and the master added up to silence_timeout, after which nothing tells a site from a
lost one.

## Fix

It did not recur in three runs of the unchanged seed with 6 s of work, which is now in the suite.

## Cost

None.
