# Marker created during run with side effects is missed

Class: wrong answer. Found by: work on the code (review of the journal).
Test: `tests/cases/bugs/files/marker_created_during_run_with_side_effects_is_missed.sh`.

## Symptom

The model opens a levee if a marker file exists, and leaves a report in the project's directory. The user creates the
marker while the job runs.

Expected: every result is that without the marker, or the job has a nonzero status.

## Cause

A change of a path that units only test is checked by repeating a saved unit, and a unit with side effects must not run
again (K13).

## Fix

A tested path that appears is another input, unless the journal of the job's own paths has it
(../../data-files-are-inputs.md).

Why 0.4.0 left it open: the earlier results cannot be reproduced, since the marker's absence is gone. A refusal would
end every such program that tests for a file without effect on its numbers, such as a stop file or another job's lock.

## Cost

None.
