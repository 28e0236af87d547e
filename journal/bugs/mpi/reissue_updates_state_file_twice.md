# Reissue updates state file twice

Class: wrong answer. Found by: independent trial of the logged replay.
Test: `tests/cases/bugs/mpi/reissue_updates_state_file_twice.sh`.

## Symptom

A worker keeps its state in a restart file, and dies between writing it and answering. The total is 68 instead of 56, with status 0.

## Cause

The replay builds the right file as a private copy, which is then discarded. The real file already has the interrupted task's
update, and the new process applies that again.

## Fix

The tracer stays until the first new output. Within that span the new process repeats all that the dead one did after its last
event. If it both reads and changes a file that differs from the replay's copy, the job ends with the file's name.
`observe = false`, which the message names, gives the right total.

Restoring the copy was rejected: another rank may have written the file since, as when members move between workers, and the
tracer cannot tell who did. Refusing at the read alone would refuse every restart file that has a new name and a time stamp. The
first version took `cp`'s test for a directory, an `open` with `O_PATH`, for a read, and compared a new scratch file after its creation.

Not covered: a file that the worker updates in place, and has never written whole. There is no copy to compare it with.

## Cost

One more task runs traced after a replay that has written files. A worker that updates its own file with a time stamp in each
task now needs `observe = false` to survive a death.
