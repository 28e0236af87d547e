# Time column makes dry unit informative

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/time_column_makes_dry_unit_informative.sh`.

## Symptom

A model writes a hydrograph with two columns, time and flow. The first 20 rows are dry, so all flows are 0. The second
site's build gives ten times the flow. It is accepted on a dry unit, since the times are not 0. The run has status 0 and
no warning.

## Cause

Any nonzero element makes a field informative, also one that all units have.

## Fix

Open. A field would have to count as dry if several units have equal values in it.

## Cost

None.
