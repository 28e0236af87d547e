# Open input pipe refuses new master

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/takeover/open_input_pipe_refuses_new_master.sh`.

## Symptom

The master reads a count and that many numbers (2 MB) from standard input. The caller keeps the pipe open, as ssh or
subprocess.Popen does. The host of the master is lost after the master has read everything.

Expected: the new master gets the stored input, which is all that it needs, and the job completes.

Observed: The master has read all its 2 MB of standard input, but the caller keeps the pipe open (ssh, Popen). After a
takeover the new master is killed and the job is refused ('at most 64 MiB'), although it needs no more. 0.3.0 completes.

## Cause

7dcb3c57: FeedStoredInput sets is_overrun when the pipe is drained, not when the master blocks in a read.

## Fix

The size of the input no longer decides. A master is refused once it has consumed the stored part, and its main thread or that of
a descendant has been blocked in a read of it for a second.

## Cost

A master that waits in another thread or with a timeout, or whose `/proc/PID/syscall` is hidden, keeps waiting, with a message in the log.
