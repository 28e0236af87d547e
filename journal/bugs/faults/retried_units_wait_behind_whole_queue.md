# Retried units wait behind whole queue

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/faults/retried_units_wait_behind_whole_queue.sh`.

## Symptom

Ten retried units waited behind thousands of later ones.

## Cause

A site got a lease only once it lacked a sixteenth of its advance, whatever was unleased. The case also raced with the retry, which is applied after the command returns; it now waits for each unit's new start.

## Fix

An unleased unit that precedes those which a site will start next is leased at once. `SupplyTest.RetriedUnitsWaitForNoStepOfTheLeases` simulates it.

## Cost

One more copy of a site's queue in each plan.
