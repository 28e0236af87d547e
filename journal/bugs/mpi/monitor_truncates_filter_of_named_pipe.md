# Monitor truncates filter of named pipe

Class: lost data. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/mpi/monitor_truncates_filter_of_named_pipe.sh`.

## Symptom

A gzip reads a rank's output from a named pipe, which a monitor holds open. The files are empty, with status 0.

## Cause

Only unnamed pipes were recognized, so gzip was killed with the monitor.

## Fix

Any FIFO counts. Linux does not report to a later reader that a named pipe has lost its writers, so such a filter is awaited
for at most 30 s.

## Cost

A background process that reads a named pipe delays the job's end by 30 s instead of 10 s.
