# Voter with full disk is not replaced

Class: crash or hang. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/voter_with_full_disk_is_not_replaced.sh`.

## Symptom

The disk of one replica fills up, at a site with two idle spares. 20 times reissue_timeout later, the master's host is
lost.

Expected: a spare replaces the replica that can store nothing, so the job survives the loss of the master's host.

Observed: the replica stays a voter, `status` calls it "catching up" for ever, and the spares stay empty. The job then
stalls. A replica whose fsync hangs is not replaced either.

## Cause

LogReplicator::HandleFrame in result_log/replication/log_replicator.cc takes any probe reply for a sign of life, and
NeedsCopy and SelectVoters replace only a voter that IsSilent. A follower's event loop answers probes while its writes
are suspended or blocked, and neither is_disk_full nor a stuck acknowledged_position is considered.

## Fix

A follower that has acknowledged nothing of its outstanding records for the holder timeout counts as lost, like a silent
one, so a spare replaces it.

## Cost

A disk that takes longer than that timeout for one sync causes a copy to a spare.
