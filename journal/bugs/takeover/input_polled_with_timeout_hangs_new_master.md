# Input polled with timeout hangs new master

Class: crash or hang. Found by: developer, sites.
Test: `tests/cases/bugs/takeover/input_polled_with_timeout_hangs_new_master.sh`.

## Symptom

After a takeover, the new master needs more standard input than was stored, and polls for it in a loop with a timeout.
The job stays running; only the log says why.

## Cause

Only a wait that nothing else can end counts as a need for input.

## Fix

Open: a master that polls for an optional command makes the same calls, and must not be refused. The same holds for a
second thread that reads, and for a wait for several descriptors.

To avoid it: redirect standard input from a file. Otherwise cancel the job, and repeat its command.

## Cost

None.
