# Filter under timeout is not awaited

Class: lost data. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/mpi/filter_under_timeout_is_not_awaited.sh`.

## Symptom

A rank's output filter runs under `timeout`. The job ends before the filter has written its file.

## Cause

`timeout` has its own process group, and the agent waited only for the rank's.

## Fix

The agent also waits for an orphan that reads a pipe and holds the rank's standard error, for at most 30 s, since it may be a
daemon.

## Cost

Such a daemon delays the job's end by 30 s.
