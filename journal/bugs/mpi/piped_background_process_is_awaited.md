# Piped background process is awaited

Class: crash or hang. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/piped_background_process_is_awaited.sh`.

## Symptom

A rank's wrapper runs `echo 1 | monitor &`, and the monitor never ends. Nor does the job, until it is cancelled.

## Cause

The agent waits without a limit for a process whose standard input is a closed pipe, which it takes for an output filter.

## Fix

A filter is now a process downstream of the pipes that the rank records ([the rule](../../mpi-output-filters.md)).

Before that: Open. A filter that has read all its input and waits for a slow upload is in the same state: asleep, with an empty, closed
pipe. Any time limit would lose that filter's output, so none was built. To avoid it: end the monitor in the wrapper, or give it
its input in a file.

## Cost

None.
