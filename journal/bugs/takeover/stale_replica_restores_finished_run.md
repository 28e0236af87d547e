# Stale replica restores finished run

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/stale_replica_restores_finished_run.sh`.

## Symptom

A replica's host dies during a job, which ends normally with all results in ./out. The user archives ./out. When the
host is back, the user starts another experiment in ./out, on that host and a new one. CONTROL=1 leaves out the host's
death.

Expected: status 0, and the ten results of the new experiment.

Observed: ./out "is restored from the replicas" as the finished run, and the new experiment does not run.

## Cause

The dead replica keeps its marker awaits_origin for good, and RestoreRun trusts it if the holders that saw the end are
not among those that answer.

## Fix

If a replica has the marker, the run's other replicas are asked too, also those that the configuration no longer has. A
program with other arguments restores nothing.

## Cost

None measured.
