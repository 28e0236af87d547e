# Filter under timeout with error log is not awaited

Class: lost data. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/mpi/filter_under_timeout_with_error_log_is_not_awaited.sh`.

## Symptom

A wrapper redirects its standard error to a log, and starts an output filter under `timeout`. The job ends with status 0
before the filter has written its file.

## Cause

`timeout` has its own process group. The agent attributes such an orphan to a rank only by the rank's standard error
(../mpi/filter_under_timeout_is_not_awaited.md).

## Fix

A filter is now a process downstream of the pipes that the rank records ([the rule](../../mpi-output-filters.md)).

Before that: Open; no change was tried. Awaiting every orphan that reads a pipe would extend the delay of
monitor_with_here_string_delays_end_of_job.md to detached daemons, and to the orphans of other ranks. To avoid it: use
`timeout --foreground`, or start the filter before the redirection.

## Cost

None.
