# Short input pipe hangs new master

Class: crash or hang. Found by: a trial (clients).
Test: `tests/cases/bugs/takeover/short_input_pipe_hangs_new_master.sh`.

## Symptom

A calibration reads the size of each further round from a pipe on standard input. The host of the master is lost before
the last line has been written.

Expected: status 2, as takeover.md promises for the unread rest of a pipe, or a complete job.

Observed: The new master needs the rest of a slow pipe of under 1 MiB: the job stays 'running' without a status message
(watched for 20 s), not status 2.

## Cause

FeedStoredInput: is_overrun needs offset >= kReadAheadSize; same remedy as open_input_pipe_refuses_new_master.

## Fix

The size of the input no longer decides. A master is refused once it has consumed the stored part, and its main thread or that of
a descendant has been blocked in a read of it for a second.

## Cost

A master that waits in another thread or with a timeout, or whose `/proc/PID/syscall` is hidden, keeps waiting, with a message in the log.
