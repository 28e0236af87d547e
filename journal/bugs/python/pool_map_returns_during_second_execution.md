# Pool map returns during second execution

Class: wrong answer. Found by: a trial (replicas and scheduling).
Test: `tests/cases/bugs/python/pool_map_returns_during_second_execution.sh`.

## Symptom

After a healed cut, `Pool.map` returns while a second execution has truncated the file of a saved unit. The script reads it
empty. Release 0.3.0 does the same.

## Cause

A call ends with its saved results. Only the end of the job waits for other executions.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

In release 0.4.0: Open, with no code tried. The log names such an execution only after the result, so the script cannot wait for it. The
master would have to log both in one commit.

To avoid it: return the data, write files by a rename, or read them after the Pool is closed.

## Cost

None.
