# Checkpoint lacks row of growing file

Class: wrong answer. Found by: tester, site checks and histories.
Test: `tests/cases/bugs/checks/checkpoint_lacks_row_of_growing_file.sh`.

## Symptom

In each cycle, a model writes its restart file, and 3 s later appends the day's flow to its series. --checkpoint names
both. Its worker is killed between the two writes of day 3.

Expected: the saved volume is that of an undisturbed run.

Observed: checkpoint_mixes_versions_of_two_files with a series that is appended half a cycle after the restart file:
from the third cycle on, a checkpoint between the writes is stored, and a row is lost, status 0.

## Cause

checkpoint_history.cc, IsOutdated: exempts a file that has always grown (27401084); an earlier build fails too.

## Fix

The model of `initial_restart_file_stops_checkpoints` makes the same writes, and can be continued only after its restart file.
So no rule on those writes can be right, and the continued attempt decides (`CheckpointVerifier`). Such an ambiguous set is stored
one version late, with the checksum of the next restart file. An attempt that produces that file without the row has skipped a write. It starts
again, and the unit's later checkpoints are taken after the row.

This needs a model whose restart file is reproducible. With a timestamp in it, the row is still lost: that model looks like a
correct one that writes its restored state again when it starts.

On an overloaded host, such a model still lost a row in 3 of 8 completed runs with repeated kills. The cause was not found. The
rule depends on counts of polled versions, so one that is missed or seen twice may be enough.

## Cost

Until a continued attempt has shown the order, the worker reads each ambiguous set, keeps up to two in memory, and an
interruption loses one more version. A refuted checkpoint loses the unit's progress once.
