# Cancel on cut off host is lost

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/cancel_on_cut_off_host_is_lost.sh`.

## Symptom

The host of the output directory is cut off, and the user runs `metacomm cancel` there. The partition then ends.

Expected: cancel has status 1, as pause has there, or the job stops at the latest when the partition has ended.

Observed: status 0 and "The job has stopped. Saved results are kept." The job goes on under a replica, also after the
partition, and restarts its agent on the origin. The same happens on a replica's host that is cut off.

## Cause

CancelJob in launcher/supervisor/control.cc waits for no commit. It interrupts the local supervisor, takes that one's
exit for the job's, although no other agent has confirmed the stop, and then removes the queued cancellation.

## Fix

With replicas, `cancel` has status 0 only if the cancellation is committed, a voter has confirmed the stop, or the
replicas' hosts show that no master can be running.

## Cost

`cancel` has status 1 while both replicas' hosts are silent.
