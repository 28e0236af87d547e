# Adopt with old and empty replicas recomputes job

Class: lost data. Found by: a trial (adoption and text outputs).
Test: `tests/cases/bugs/takeover/adopt_with_old_and_empty_replicas_recomputes_job.sh`.

## Symptom

A table run with replicas finishes. The user resumes it with two other hosts, of which one is down, and cancels because
the job waits. Then the output directory is lost. --adopt is refused with either pair of hosts, so the user lists all
four. The empty replica is now preferred to the retired ones, which have every result, and RestoreRun refuses only if
all are empty. The command has status 0, computes every unit again, and exports other results without a warning.

Expected: the saved results, or a refusal, since saved results may be missing (docs/takeover.md).

## Cause

An empty replica had the later epoch, so it was preferred to those with the results.

## Fix

`--adopt` prefers a replica that has a log.

## Cost

None.
