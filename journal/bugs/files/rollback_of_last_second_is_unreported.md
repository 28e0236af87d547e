# Rollback of last second is unreported

Class: lost data. Found by: review of the documents (K3).
Test: `test_rollback_of_the_last_second_is_reported` in `tests/test_master_fencing.py`.

## Symptom

A job has no replicas. All its processes are killed, and the master's disk is restored to its state of under a second
before. The resume computes the lost results again without a message.

## Cause

Gateways wrote the commit point only with their state, once a second.

## Fix

Without replicas, a gateway writes and syncs each new commit point at once, with one write in flight.

What remains is the transit of one message and one sync. It takes the loss of the master's disk and of every gateway
within that time. Closing it needs a commit that waits for a second disk, which is what replicas are. A commit that
waits for a gateway's disk would stop the job when that disk is full or hung.

## Cost

One write and sync of 32 bytes on each gateway's storage thread for each commit, at most. Nothing waits for it.
