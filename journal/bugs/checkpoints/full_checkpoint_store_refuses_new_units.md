# Full checkpoint store refuses new units

Class: other. Found by: a review (known bugs).
Test: `test_status_says_that_checkpoints_exceed_their_space`, `CheckpointIndexTest`.

## Symptom

K68. Once checkpoints fill a quarter of spool_size or of the free space, further units get none.

## Cause

The rest is kept for results and inputs.

## Fix

Inherent in a bounded store. Space is freed as units are saved, and the status names the setting. Evicting in rotation
would leave every unit without a checkpoint when it needs one.

## Cost

None.
