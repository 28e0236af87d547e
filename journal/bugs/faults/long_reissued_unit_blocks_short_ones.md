# Long reissued unit blocks short ones

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/faults/long_reissued_unit_blocks_short_ones.sh`.

## Symptom

After a host died together with the dispatcher, its short units waited behind one that fitted no allocation.

## Cause

`UnitSelector::SelectUnits` tested only the lowest id of `kReissued` and `kCopy`.

## Fix

One search, `FindFittingUnit`, serves retries, re-issues and copies, and passes any number of units that do not fit. `UnitSelectorTest.NoUnitWaitsBehindOthersThatDoNotFit` tests it.

## Cost

None measured.
