# Monitor with here string delays end of job

Class: other. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/mpi/monitor_with_here_string_delays_end_of_job.sh`.

## Symptom

A monitor under `timeout` or `setsid` reads a here-string. The job ends 30 s after its ranks instead of 1 s, and twice reports
a kill that did not happen.

## Cause

A cost of ../mpi/filter_under_timeout_is_not_awaited.md. Like a filter under `timeout`, the monitor is outside the rank's
group, reads a closed pipe, and holds the rank's standard error.

## Fix

A filter is now a process downstream of the pipes that the rank records ([the rule](../../mpi-output-filters.md)).

Before that: Open; no change was tried. Ignoring such a process loses a filter's output, which is worse. To avoid it: pass the commands
as an argument, or end the monitor in the wrapper.

## Cost

None.
