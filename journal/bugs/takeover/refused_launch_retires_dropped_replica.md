# Refused launch retires dropped replica

Class: other. Found by: work on the code (result log).
Test: `tests/cases/bugs/takeover/refused_launch_retires_dropped_replica.sh`.

## Symptom

A launch replaces a replica's host, and is refused for a changed row. The replica is still a voter, but an export of the output
path on its host fails.

## Cause

The launcher retired dropped replicas before any check.

## Fix

It retires them only after its own checks, once `job.json` has the new hosts. A later refusal by the master leaves the replica dropped
and retired, until a launch has its host again.

## Cost

None.
