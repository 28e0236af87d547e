# Adopt of empty replicas recomputes job

Class: lost data. Found by: a trial (histories).
Test: `tests/cases/bugs/takeover/adopt_of_empty_replicas_recomputes_job.sh`.

## Symptom

A table run with replicas finishes. The user resumes it with two other hosts, of which one is down, and cancels because
the job waits. The other new replica has the run's id and an empty log. Then the output directory is lost, the host is
back, and the user repeats the command with --adopt. It has status 0, and computes every unit again, although no master
has ever served the new replicas. The old replicas are intact, and --adopt with them says to use the new hosts.

Expected: the saved results, or a refusal, since saved results may be missing (docs/takeover.md).

## Cause

RestoreRun took a replica with the run's id for one with its results.

## Fix

`--adopt` is refused if no replica that it finds has received any of the log.

## Cost

None.
