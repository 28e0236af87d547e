# New generation repeats delivered unit

Class: wrong answer. Found by: work on the code (sites).
Test: `NewGenerationEndsTheLeaseOfADeliveredUnitOnlyIfItDiscardsThat` in `src/ensemble/site/site_dispatcher_test.cc`.

## Symptom

In 2 of 48 runs of the lab's job with a resume, a member's archived file came from another site than its saved result.

## Cause

At a new generation, as after a check or a retry, the dispatcher ended the lease of every unit that neither a worker nor
a gateway had. That includes one whose result is on its way between them. The master leased it to another site, and
saved the first result.

## Fix

Only the leases of discarded units end. The same test then passed 96 of 96 runs.

## Cost

None.
