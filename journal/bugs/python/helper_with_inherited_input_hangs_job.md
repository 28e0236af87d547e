# Helper with inherited input hangs job

Class: crash or hang. Found by: a trial (clients).
Test: `tests/cases/bugs/python/helper_with_inherited_input_hangs_job.sh`.

## Symptom

A wrapper pipes a line into an MPI program. Rank 0 starts a helper that does not end by itself, such as a monitor, and
that inherits this pipe. The program finishes at once.

Expected: exit status 0, after at most the 10 s for background processes.

Observed: Plain use: a wrapper pipes input into the model (echo case | ./model), and a rank leaves a helper running that
inherited that pipe. The finished job waits for the helper without a limit or a message (0.3.0 ended in 0.2 s; other
background processes get 10 s).

## Cause

src/launcher/process/remaining_processes.cc HasClosedInputPipe takes any process whose stdin is a closed pipe for an
output filter, and NodeAgent::FinishExitedProcesses then renews exit_time for ever (848cdf49).

## Fix

A rank stores the inode of its standard input in its process record, and a reader of that pipe is no output filter.
A helper with a pipe of its own from the rank is still awaited: it may be a slow filter, whose output would be lost.

## Cost

None.
