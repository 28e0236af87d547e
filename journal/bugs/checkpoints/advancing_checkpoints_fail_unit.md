# Advancing checkpoints fail unit

Class: other. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/advancing_checkpoints_fail_unit.sh`.

## Symptom

A unit runs for 30 s. Its checkpoint is then lost with the gateways' checkpoint files, and its worker is killed. The
unit starts again, and its worker is killed 13 more times, each time after newer checkpoints.

Expected: every attempt continues the previous one, and the unit does not fail.

Observed: every attempt starts at a later step than the one before, and the unit fails at the 12th kill.

## Cause

AttemptRecord::Merge (ensemble/protocol/messages.cc) resets loss_count only above the highest checkpoint_progress that
the unit has ever had, and nothing lowers that when the unit starts from the beginning. Confirmed by the control, which
keeps the checkpoint files.

## Fix

An attempt that continues from a later checkpoint than the previous one did also resets the counts, below the highest
progress ever seen (AttemptRecord::recovery_count).

## Cost

None known; not measured.
