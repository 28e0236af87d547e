# Replaced replica host stays voter

Class: crash or hang. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/replaced_replica_host_stays_voter.sh`.

## Symptom

A job with replica_hosts = [A, B] is cancelled, and B goes down. The user sets replica_hosts = [A, C] and resumes. B
stays in `hosts`, as within a range, where a dead host only causes a warning. CONTROL=1 also removes B from `hosts`.

Expected: the job saves further results, with replicas on A and C.

Observed: the job stalls, and waits for the replica on B.

## Cause

KeepReplicaIndices (placement.cc) keeps a stored replica on any host of the site, even if replica_hosts is given and
omits it. C becomes only a spare.

## Fix

A launch drops the replicas that a changed replica_hosts omits, as if their hosts had been removed.

## Cost

None measured.
