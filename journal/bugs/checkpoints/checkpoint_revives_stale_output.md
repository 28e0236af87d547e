# Checkpoint revives stale output

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/checkpoint_revives_stale_output.sh`.

## Symptom

The shared model directory has flows/day_9.txt from an earlier run by hand. A member writes days 1 to 4, which are both
its output, by a glob, and part of its checkpoint. Its worker is killed after day 2.

Expected: the saved result has days 1 to 4, as without a kill.

Observed: it also has the stale day 9, with status 0.

## Cause

ScratchDirectory::RemoveUnchangedOutputs (table/member/staging/scratch_directory.cc) knows a stale file by the time to
which this attempt has backdated it. The checkpoint includes the staged file, and UnpackCheckpointFiles gives it the
first attempt's time. Suspected from the code; the control has no kill.

## Fix

An unchanged staged file that matches an output is left out of the archive, so the next attempt recognizes its own
staged copy.

## Cost

None known; not measured.
