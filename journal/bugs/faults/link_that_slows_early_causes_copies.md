# Link that slows early causes copies

Class: other. Found by: work on the code (history checker).
Test: `CopyTest.LinkThatIsBrieflySlowAfterItsFirstResultsCausesFewCopies`.

## Symptom

K64. A link became slow after a site's first four results, and those behind it were computed again: 1,263
executions of 1,200 units in history 520, and 613 of 450 in the model.

## Cause

A path got silence_timeout to recover only once it had delivered two results per worker.

## Fix

It gets that time from its first saved result on. A path that has delivered nothing is still bypassed, because it cannot
be told from one that trickles for good.

## Cost

A link that is too slow from the start can delay the end of a job's first 10 s.
