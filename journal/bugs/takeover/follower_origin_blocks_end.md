# Follower origin blocks end

Class: crash or hang. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/follower_origin_blocks_end.sh`.

## Symptom

After a takeover, the host of the output directory follows the new master. Its fsync then hangs, as on a file server
that has stopped answering.

Expected: the job ends without that host, as it does if the disk hangs before the takeover, or `status` says what it
waits for.

Observed: every unit is saved, but mc_run_ensemble never returns. The state stays `running`, with no message and no
warning.

## Cause

MasterCore::CheckEnd waits for LogReplicator::IsCurrentOrSilent(kOriginHolder) without a timeout. The origin's event
loop answers probes, so it is never silent, and GetAwaitedHolders does not list it because the others are a quorum. See
also voter_with_full_disk_is_not_replaced.sh.

## Fix

A follower that has acknowledged nothing of its outstanding records for the holder timeout counts as lost, like a silent
one, so the job ends without it.

## Cost

None.
