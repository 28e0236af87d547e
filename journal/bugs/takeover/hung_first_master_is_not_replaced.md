# Hung first master is not replaced

Class: crash or hang. Found by: a trial (known bugs).
Test: `tests/cases/bugs/takeover/hung_first_master_is_not_replaced.sh`.

## Symptom

A job with two current replicas is resumed. Its first master stops before mc_run_ensemble, as on a dead file server. The
host stays up.

Expected: a replica takes over and saves results within 45 s, which is 15 times reissue_timeout.

Observed: the state stays `starting`, without a message.

## Cause

launcher/takeover/leadership.cc gives the first master of a launch no start timeout.

## Fix

A slow start must not be cut short, so the origin's agent looks at the process. If it or a descendant has been stopped
or in uninterruptible sleep for the holder timeout, the agent sends its queued commands to the replicas. One that has a
log may then be elected.

## Cost

None measured.
