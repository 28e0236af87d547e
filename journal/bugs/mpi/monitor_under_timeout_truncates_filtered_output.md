# Monitor under timeout truncates filtered output

Class: lost data. Found by: a trial (MPI replays).
Test: `tests/cases/bugs/mpi/monitor_under_timeout_truncates_filtered_output.sh`.

## Symptom

A wrapper pipes a rank's output through gzip, and leaves a monitor under `timeout`. The files are empty, with status 0.

## Cause

`timeout` has its own process group, so it was spared and kept the pipe open until gzip was killed.

## Fix

The agent also kills those of its descendants that hold the pipe of one of the rank's filters.

## Cost

A detached process that has inherited such a pipe no longer outlives its rank.
