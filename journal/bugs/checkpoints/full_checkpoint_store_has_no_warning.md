# Full checkpoint store has no warning

Class: other.
Test: `tests/cases/bugs/checkpoints/full_checkpoint_store_has_no_warning.sh`.

## Symptom

11 of 24 units have a checkpoint, and the status rarely says so.

## Cause

A worker reported nothing when the gateways refused it an upload slot for lack of space. A site also kept only its
latest warning.

## Fix

That refusal is reported, and a site keeps the latest warning of each cause.

## Cost

None.
