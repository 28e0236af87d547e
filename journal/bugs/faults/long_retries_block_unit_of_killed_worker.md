# Long retries block unit of killed worker

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/faults/long_retries_block_unit_of_killed_worker.sh`.

## Symptom

With 16 or more retries that fitted no allocation, the short unit of a killed worker did not run again.

## Cause

`UnitSelector::SelectRetry` gave up after 16 units that were too long.

## Fix

The search has no limit. It remembers the units that were too long until the next check or directive, so that thousands of workers do not each visit them. `SupplyTest.UnitOfAKilledWorkerWaitsBehindNoRetryThatFitsNowhere` simulates it.

## Cost

None measured.
