# No job runs during half of the day

Class: crash or hang. Found by: a trial (core and histories).
Test: `tests/cases/bugs/faults/no_job_runs_during_half_of_the_day.sh`.

## Symptom

The user starts a job of ten units at a time when bit 23 of the Unix time in milliseconds is set: 2.33 of every 4.66 h.
Hours later, when that bit is clear, the user resumes it. The case offsets the wall clock, to be independent of it.
CONTROL=1 starts the job when the bit is clear.

Expected: status 0, as in release 0.3.0.

Observed: no unit starts, workers die in a loop ("varint exceeds 9223372036854775808"), and `run` does not end. Nor does
any later resume, so a resume or a retry at such a time disables an existing run for good.

## Cause

ResultLog::AppendGeneration computes `epoch() << 40`, and an epoch is the Unix time in milliseconds. RangeSet::Read
refuses a DiscardHistory with a generation above 2^63. (SelectOutdatedInputs also loses that bit.)

## Fix

A generation id is the epoch shifted by 20 bits, plus bits of the log's hash, so it grows with time and stays below
2^63.

## Cost

None measured.
