# Monitor with here string truncates filtered output

Class: lost data. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/mpi/monitor_with_here_string_truncates_filtered_output.sh`.

## Symptom

A wrapper pipes a rank's output through gzip, and leaves a monitor under `timeout` that reads a here-string. The files are
empty, with status 0.

## Cause

The agent spared every orphan that reads a pipe, so the monitor kept gzip's pipe open until gzip was killed.

## Fix

10 s after the first kill, the agent also kills the readers that still hold the pipe of another filter, and waits again.

## Cost

A job with such a monitor ends 20 s after its ranks.
